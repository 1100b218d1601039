# A new revocation waited behind all earlier ones

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After a publisher's restart with 40,000 revocations, a new one took 8 s.
- **Cause:** Each session sent the whole list from the oldest entry.
- **Fix:** New revocations go first, then the earlier ones from the newest. An equal checksum in an acknowledgement ends the transfer.
- **Cost:** 8 bytes in each acknowledgement.
- **Test:** `new_revocation_precedes_the_earlier_ones_and_equal_lists_are_not_sent`.
