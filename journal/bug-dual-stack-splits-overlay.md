# A dual-stack relay on IPv6 serves no IPv4 viewer

Found by a tester, which is a model, on real processes at ef10c69 and 5b53e60.

- **Symptom:** With one dual-stack origin, eight IPv4 viewers stayed at three layers beside an idle relay. Two or more origins passed.
- **Cause:** An origin knows one address of each viewer, and introduces only viewers of one family.
- **Fix:** Open. Preferring IPv4 would only move the fault to IPv6-only viewers. A viewer has to prove an address of each family.
- **Test:** None. In the in-memory network, which has no NAT, the two viewers still met, and the simulator has one family.
