# An origin without its file admits old revoked tokens while a long list arrives

Found by a tester, which is a model, on real processes. 5b53e60 has it too.

- **Symptom:** An origin that restarts without its file, 60 ms from a server with 40,000 revocations, serves an early revoked token for about 30 s.
- **Cause:** The transfer carries 80 revocations per round trip, and the origin waits at most 2 s for it.
- **Fix:** While a list arrives, the origin queries its sender for each token in use, 64 per round trip. A new device waits only for
  that answer, so the length of the list no longer matters. A device that was admitted before any server was reachable is refused with the answer.
- **Failed:** Waiting for the whole transfer cost every valid viewer 29 s.
- **Rejected without a trial:** a window of updates. 40,000 revocations in 2 s take 1.3 Mbit/s per origin from the publisher's uplink, and a longer list or path fails again.
- **Cost:** One round trip for a join during the transfer. Beyond 64 joins per round trip the queries queue, and after 2 s a device is admitted until its answer.
- **Test:** `origin_refuses_the_oldest_of_100_000_revoked_tokens_before_the_list_has_arrived`. It replaces the expected failure, which required the whole list within 2 s.
