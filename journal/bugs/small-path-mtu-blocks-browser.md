# No browser played behind a path MTU of 1,280

- **Found by** a tester, which is a model, with Chromium and Firefox behind a link of 1,280 bytes, the default of common VPNs.
- **Symptom:** no chunk in 40 s and no fallback, while a native viewer on the same link played.
- **Cause:** a datagram of 1,232 bytes fills that MTU without DTLS and SCTP, for which str0m reserves 88 bytes. The socket sets
  Don't Fragment, so every full block was dropped while small packets passed.
- **Fix:** datagrams have 1,100 bytes and blocks 1,056. The largest packet is 1,100 + 88 + 8 + 40 = 1,236 bytes over IPv6, and 1,216
  over IPv4. A relay forwards blocks unchanged, so all transports have that size.
- **Cost:** wire version 4. An [earlier trial](../transport-boundary.md#smaller-blocks) measured 0.005 less quality in the simulator.
  A segment holds 67 kB in place of 75, so a keyframe chunk of twice the mean size needs a base layer of at most 1,340 kbit/s.
- **Also:** version 3 drops an initiation of version 4 silently, and a publisher sent no probe, so neither side would have named the
  mismatch. A publisher now probes a silent origin.
- **Tests:** `largest_datagram_passes_the_minimum_ipv6_mtu_in_one_packet`,
  `publisher_detects_an_origin_that_drops_its_initiations_as_another_version`.
