# A busy publisher never refused an unpaced sender

- **Found by** a developer (a model), on real processes, while tracing why `unpaced_rtmp_sender_is_refused_with_the_cause` failed under load.
- **Symptom:** Beside 12 busy loops on two cores, ffmpeg without `-re` was not refused. The ingest process restarted every 3 s, and
  the feed stalled each time. The test hung in five of five runs with 12 or 24 loops.
- **Cause:** Each process measured the lead of the packets that it had read. It reached about 22 s of the allowed 60 before it was restarted for its backlog.
- **Fix:** The connection sums the leads of its failed processes. Each counts against its whole life, and not only the arrival times of what it read,
  so a paced sender of bursts gains no lead from a slow decoder. The test passed four of four runs with 0 to 24 loops.
- **Cost:** None. A decoder that is no faster than real time still restarts without a refusal.
- **Test:** `unpaced_rtmp_sender_is_refused_although_each_decoder_is_restarted_within_the_allowed_lead`.
