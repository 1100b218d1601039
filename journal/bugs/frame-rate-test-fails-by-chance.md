# The real-time test of a falling frame rate failed by chance

- **Found by:** a developer (a model), on a loaded machine.
- **Symptom:** With three copies at once on three cores, `frame_rate_may_fall_and_rise` failed in 6 of 18 runs.
- **First cause:** MPEG-TS holds a picture until the next, which is 500 ms at 2 frames/s. With sound, the jitter buffer was at 333 ms, and a trace showed
  that picture within 10 ms of the worker's timeout. If it is late, the buffer grows once, as documented, and that splits a beep. The phase between the
  feed and the chunk clock decided, so the test asked for more than the product does.
- **Second cause:** The feed's clock started 0.5 s after ffmpeg was spawned, and ffmpeg connects only after its first bytes. A slow start
  became a backlog, of which the publisher omits the oldest part.
- **Fix:** Only the case of UDP with sound gets `jitter_buffer_ms` 600. The feeds, the assertions and the other cases' buffers are the same. The clock starts once ffmpeg has connected.
- **Result:** Neither symptom recurred in 18 such runs. Four of them still failed, with skips right after the first chunk, when nine encoders
  started on the three cores at once. CI reserves two cores for the test.
- **Test:** `small_buffer_omits_and_repeats_no_sound_when_a_falling_frame_rate_delays_the_pictures` covers the default buffer at 20 phases, in virtual time.
