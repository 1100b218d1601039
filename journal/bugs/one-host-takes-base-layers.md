# One host with many keys takes other viewers' base layers

The figures are from the in-memory overlay of `tests/overlay`: an origin of 1,000 kbit/s, two viewers, and a host that takes a new key every 40 ms for 20 s.

- **Symptom:** On a stream without tokens, a viewer had no base parent for 19.5 of the 20 s.
- **Cause:** Values are only stated, and every limit applied to a key or a session.
- **Fix:** Three limits count by IPv4 address or IPv6 /64. None refuses anything while the uplink has room.

| Rows are cumulative | Bids without credit | Bids with credit | Requests |
|---|---|---|---|
| Base subscriptions beyond a thirty-second of the slots lose 2,800 | No loss | 45 skips | 14 skips |
| A debt per network for base answers | No loss | 45 skips | No loss |
| No precedence in the upload queue for the subtree of such an excess | No loss | No loss | No loss |

- **Incomplete at first:** The first row passed the existing test, which sent no credit and counted only the time without a parent. The viewers kept their
  subscriptions and still skipped: the host's transfers claimed a subtree, and so preceded theirs in the queue until those expired. The uplink's debt did not stop
  that, because it exceeds the backlog by at most 0.5 s, and an expired push leaves the backlog.
- **Rejected:** A hard limit per address refuses a pub or a swarm on loopback beside idle uplink. Forbidding a network only to displace others lets it keep every
  slot that becomes free. Counting a network's sessions in place of a debt is evaded by closing each one.
- **Cost:** At a relay that has only base children, honest viewers beyond their network's share lose their slots first. On one address, relays
  beyond the share lose their precedence over leaves.
- **Open:** The host still displaces all enhancements. Protecting those would refuse the base layer to a carrier's NAT for an upgrade, which promise 4 forbids.
- **Test:** `base_bids_of_many_keys_at_one_address_displace_no_viewer`, `base_requests_of_many_keys_at_one_address_displace_no_viewer`,
  `viewers_at_one_address_displace_every_enhancement_and_compete_by_value`.
