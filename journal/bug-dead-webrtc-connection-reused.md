# An origin's restart cost a page 5.7 s

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 14 skips after a restart of 0.1 s.
- **Cause:** Handshakes went into the dead DTLS connection until its idle timeout.
- **Fix:** After 1 s and four datagrams without an answer, the page opens a second connection, and keeps the one that answers
  first. A shorter idle timeout would have ended working sessions behind a deep queue.
- **Cost:** A DTLS handshake may start after an outage of 1 s.
- **Test:** `unanswered_connection_to_an_origin_races_a_new_one`.
- **Still open:** the script passed 19 of 26 runs on overloaded cores. When the restarted origin answered the first check 0.2 s late
  or more, the DTLS handshake took another 1 or 3 s, and the page skipped about 1.2 s. Why it waits for retransmissions is not traced.
  "it skips no chunk" in `web/peer/test/fallbacks.test.js` is an expected failure.
