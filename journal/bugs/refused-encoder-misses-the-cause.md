# A refused RTMP encoder could miss the cause

- **Found by:** a developer, which is a model, when `unpaced_rtmp_sender_is_refused_with_the_cause` failed once on a loaded host.
- **Symptom:** ffmpeg printed only `Broken pipe`.
- **Cause:** The server closed the connection 1 s after its status message. ffmpeg reads one message for every ten packets that it sends,
  and acknowledgements can be queued before that status.
- **Fix:** A client that was publishing has 5 s. It no longer holds the feed's slot then. A client without the key keeps 1 s.
- **Cost:** An encoder that ignores the status notices the refusal 4 s later.
- **Test:** `refused_encoder_may_keep_sending_before_it_reads_the_cause`
