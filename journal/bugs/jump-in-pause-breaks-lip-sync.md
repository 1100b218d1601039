# A timestamp jump in a pause of one track broke lip sync for seconds

- **Found by:** the generated cases of [an earlier fix](timestamp-jump-breaks-lip-sync.md).
- **Symptom:** After a jump of -1.2 s within an audio gap of 1.5 s, the sound was 1.2 s early. On real processes the jitter buffer took that for
  late sound: it held the picture for 1.2 s, and skipped as much when the offsets were made equal.
- **Cause:** Steps of the two tracks were matched by their size, and a pause changes that size or hides the step.
- **Fix:** A splice of one track stays pending for the other, which takes it when that brings a packet closer to the track's median lead. That
  replaces the matching of sizes and the rule for a stale track. A track that is sent ahead resumes before the other has reached the jump, so its
  packets are held until then. That adds no delay, because they cannot play earlier.
- **Tests:** `jump_within_a_pause_of_either_track_keeps_lip_sync_throughout`, `lip_sync_returns_after_any_mix_of_jumps_pauses_and_stalls`.

Feeds with any wrong lip sync, of 86,520 with one jump in one pause and up to 2 s between the tracks:

| Matching by size | By the lead | And holding |
|---|---|---|
| 6,965 | 2,046 | 60 |

The 60 have a jump of at most 0.4 s in a pause of at most 0.6 s. Of 10,000 random feeds for each row, with all events within 6 s:

| Feed | Wrong for over 1 s, before | After | Without making the offsets equal: wrong for good |
|---|---|---|---|
| A jump and a pause | 674 | 4 | 10 |
| Two pauses and a stall | 222 | 1 | 0 |
| A jump and two pauses | 998 | 27 | 30 |
| A jump and a stall | 233 | 5 | 6 |
| Two jumps and a pause | 1,447 | 145 | 81 |
| Three jumps, two pauses and a stall | 2,363 | 447 | 249 |

The last column, from an earlier draft, is why the rule that makes the offsets equal after 1 s stays, although the examples passed without it.

The first run with ffmpeg failed where the model had passed: MPEG-TS completes the last picture before a pause only after it, which hid the pause.
Counting the arrival time as a pause fixed that, but mistook stalls for pauses, with 251 feeds in the fourth row. That picture is now recognized by itself.

With ffmpeg as the sender, over UDP and SRT, jumps of -1.2 to -2 s in pauses of either track had moved the read position back by 1.2 to 2 s,
and two of three had caused a skip. They now move it by about 50 ms.
