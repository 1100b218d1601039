# Plain UDP was ignored after RTP from the same port

- **Found by:** a tester, which is a model, on real processes. 0.1.0 has it too.
- **Symptom:** An encoder with a fixed source port that changed from RTP to plain UDP within 3 s had no picture for as long as it sent.
- **Cause:** The RTP session discarded those datagrams as RTCP or parity, and they kept it alive.
- **Fix:** After 0.5 s without RTP, a datagram without RTP's version bits starts a new session. A source `rtp://` still ignores them.
- **Failed attempt:** It first had to be whole transport packets. A second tester showed that ffmpeg's default of 1,472 bytes is not.
- **Cost:** None known.
- **Test:** `plain_datagrams_play_after_rtp_from_the_same_port`
