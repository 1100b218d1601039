# A hung HLS encoder blocked its segment for 60 s

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** Requests for the segment got no answer, and nothing was logged.
- **Cause:** The process timeout was far longer than a player's buffer.
- **Fix:** It is 12 s. The failure is logged, and the next request starts another process.
- **Cost:** A host that needs over 12 s for a segment of 2 s answers 503.
- **Test:** `hung_encoder_is_replaced`.
