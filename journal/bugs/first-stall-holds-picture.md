# The first network stall held the picture

- **Found by:** a developer, which is a model, when the jitter buffer became adaptive.
- **Symptom:** The first stall above about 0.25 s repeated a picture, paused the sound and added its length to the delay for over a minute.
- **Cause:** A chunk is due every 200 ms, and the encoder waited only 0.16 s beyond that for its media.
- **Fix:** It waits 0.48 s from the scheduled read, and [publishes the chunk late](../ingest-stalls.md).
- **Tests:** `first_short_stall_repeats_no_picture`, `stall_of_up_to_half_a_second_changes_neither_picture_nor_sound_nor_delay`,
  `sender_that_stalls_briefly_holds_no_picture`.
