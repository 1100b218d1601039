# Firefox showed 5 pictures per second of a 30 frames/s feed

- **Found by:** a tester, which is a model, on real processes. 0.1.0 has it too.
- **Symptom:** Firefox buffered only the chunk of each keyframe, while the page said "Live". Pause and rewind were lost. That also hit
  the lower layers of 60 frames/s. Chromium, and 25 and 50 frames/s, were correct.
- **Cause:** A block has no duration, so Firefox gives a cluster's last one the previous interval. The rounded times ended with 133 and
  167 ms, which overlaps the next cluster by 1 ms. Firefox then dropped everything up to the next keyframe.
- **Fix:** The times are rounded down. Firefox then showed 30.0 and 60.0 frames/s, with one buffered range.
- **Rejected:** Block groups with durations worked too, but change the format for every player. Appends in parts of 16 kB and 3 kB
  made no difference to either.
- **Cost:** None. Pictures are up to 0.7 ms early.
- **Test:** `last_picture_of_a_cluster_ends_within_it_if_it_repeats_the_previous_interval`
