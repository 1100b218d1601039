# `/health` recovered when a frozen feed disconnected

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** It was 200 for 1.6 s while nothing was published.
- **Cause:** An underrun cleared the conditions of the feed, and the health check ignored them in the phase `stalled`.
- **Fix:** Only a chunk clears a condition, and a stalled publisher does not pass with one.
- **Cost:** The reason stays that of the last chunk while there is no feed.
- **Test:** `fault_outlasts_a_disconnect`
