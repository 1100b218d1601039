# A timestamp jump broke lip sync permanently

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** With the sound sent 0.8 s late, a jump of 1.2 s in both tracks left it 1.2 s behind.
- **Cause:** Each track judged the step alone. It was a jump in the leading track, and a gap in the late one.
- **Fix:** The second track to take a step applies the shift of the first. That alone left about 1,000 of 27,000
  generated cases wrong, mostly where a gap hid the step from one track. So the offsets are also made equal once the
  timestamps of the sender have had their usual skew for 1 s, which leaves none.
- **Follow-up:** In those cases, lip sync was [wrong for a few seconds](jump-in-pause-breaks-lip-sync.md).
- **Test:** `step_of_both_tracks_keeps_lip_sync_at_any_skew`
