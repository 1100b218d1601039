# An origin's restart cost a page 5.7 s

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 14 skips after a restart of 0.1 s.
- **Cause:** Handshakes went into the dead DTLS connection until its idle timeout.
- **Fix:** After 1 s and four datagrams without an answer, the page opens a second connection, and keeps the one that answers
  first. A shorter idle timeout would have ended working sessions behind a deep queue.
- **Cost:** A DTLS handshake may start after an outage of 1 s.
- **Test:** `unanswered_connection_to_an_origin_races_a_new_one`.

## A late first answer cost another 1 to 3 s

- **Symptom:** The script passed 19 of 26 runs on overloaded cores. When the restarted origin answered the first check 0.2 s late or more,
  the page skipped about 1.2 s.
- **Cause:** str0m sends no DTLS before a nomination. Toward an ICE-lite agent, Chromium nominates only in a check that follows an answer,
  and after three quick checks the next is 0.9 s away. Every path with a long round trip had the same delay.
- **Fix:** The answer that the page composes omits `a=ice-lite`, so the first check nominates.

  | Round trip | Until DTLS is connected, before | After |
  |---|---|---|
  | 100 ms | 0.23 s | 0.23 s |
  | 200 ms | 1.53 s | 0.43 s |
  | 400 ms | 3.51 s | 0.82 s |

  These are medians of three loads in Chromium, through a delaying UDP proxy.
- **Cost:** None seen.
- **Test:** "the first connectivity check to an origin nominates" in `web/peer/test/fallbacks.test.js`. It replaces the expected failure
  "it skips no chunk", which depended on the host's load: it passed four of four runs without the fix.
  "a page skips no chunk when its origin restarts slowly" enforces that test's assertion, with its timing. In 41 runs on two cores, 31 of them beside
  four or six busy loops, the latest base layer arrived 1.5 to 2.2 s after its publication, against a playout delay of 3 s. With `a=ice-lite` restored,
  six runs took 2.7 to 2.8 s, so only the first test detects that cause. With a stop of 3.2 s in place of 1.5, the second fails.
