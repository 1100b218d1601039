# The end of an SRT feed discarded received input

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** With a latency of 3 s, the last 2.3 s were missing after `POST /end`, and 2.7 s after a disconnect.
- **Cause:** libsrt releases each message only after the latency, and reports a lost connection whenever none is due.
  The reader stopped 0.3 s after the end, or at the first such error.
- **Fix:** The reader continues while `SRTO_RCVDATA` shows messages, up to the negotiated latency after the end. A
  caller redials meanwhile. The reported delay uses the negotiated latency too.
- **Cost:** An end takes up to the latency longer. Messages behind a packet that is still missing at a disconnect stay
  unreadable in libsrt, and fall within the skip that follows.
- **Test:** `srt_latency_buffer_is_played_after_a_disconnect_and_after_the_end`
