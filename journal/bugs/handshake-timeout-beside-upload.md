# No session opened above 1.5 s of round trip

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** behind an upload that filled a 256 kB buffer, viewers were `unreachable` until the upload ended.
- **Cause:** every response arrived after the fixed timeout of 1.5 s. With that fixed, a probe's answer replaced the new session
  after 800 ms of silence, before its first pong.
- **Fix:** the timeout is twice the latest measured round trip, from 1.5 to 5 s, and a late response is a measurement. A probe's
  answer counts for 5 s. A session may be silent for its round-trip timeout.
- **Cost:** for 30 s after a slow answer, a dial of a dead peer can take 5 s to fail. With an uplink delay of 3 s, the whole
  default playout delay, the session opens but no chunk plays. In memory, that holds from 3 to 4.5 s at a sole origin, and the viewer
  plays every chunk with four origins. `viewer_joins_behind_an_uplink_queue_of_over_3_s` is expected to fail.
- **Regression,** found by a developer, which is a model, with the same script: viewers that already knew of the queue never
  returned after their origin's restart. A later fix had left that queue out of a new session's round trip, so a probe's answer
  again replaced the session before its first pong. The permitted silence now includes the queue.
- **Tests:** `viewer_joins_within_eight_round_trips_of_up_to_2500_ms`,
  `viewer_behind_a_long_uplink_queue_keeps_its_session_with_a_restarted_origin`.
