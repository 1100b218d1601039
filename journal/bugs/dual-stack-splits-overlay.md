# A dual-stack relay on IPv6 served no IPv4 viewer

Found by a tester, which is a model, on real processes at ef10c69 and 5b53e60.

- **Symptom:** With one dual-stack origin, eight IPv4 viewers stayed at three layers beside an idle relay. Two or more origins passed.
- **Cause:** An origin knew one address of each viewer, and introduced only viewers of one family.
- **Fix:** A viewer proves an address of the other family within its session, and the origin introduces it in the family that it shares
  with the other peer. Dial-backs go to the IPv4 address, whose result the viewer advertises.
- **Rejected:** Preferring IPv4 would move the fault to IPv6-only viewers. An advertised address would let a viewer direct handshakes at a
  third party. A probe's answer cannot carry the observed address, since its format is fixed.
- **Cost:** Four small packets per dual-stack viewer in 10 s, and about 90 bytes per session.
- **Test:** `dual_stack_viewer_and_viewer_of_the_other_family_meet_through_a_sole_origin`, with a NAT filter at both viewers, and
  `result_for_ipv6_does_not_postpone_the_test_of_ipv4`.
