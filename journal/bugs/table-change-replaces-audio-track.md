# One change of the tables put another audio track on air

- **Found by:** a tester, which is a model, by reading an earlier fix. A developer, which is a model, found the other cases.
- **Symptom:** When one PMT removed an audio track and added another, `--audio-track 2` played the former third track. So did a
  reordered PMT, or a track inserted before the playing one. When the video moved to a new PID while the old PIDs were still declared,
  the sound never followed.
- **Cause:** Any change that both removed and added a stream counted as a renumbering, after which the table order decided. And a
  new video stream marked the new audio stream as a concurrent track, which never succeeds another.
- **Fix:** Tracks keep their ranks. A new PID replaces one removed PID at the same position, and is never inserted before the playing
  track. Only a change of the PIDs of both kinds is a renumbering. A successor updates the known streams of its own kind alone.
- **Cost:** A sender that shifts only its audio PIDs, as from 257 and 258 to 258 and 259, is indistinguishable from one that removes
  its first track. It gets silence and `the sound is lost` until it reconnects.
- **Test:** `playing_track_stays_selected_when_one_change_removes_and_adds_tracks`,
  `both_tracks_move_to_new_pids_while_the_old_pids_are_still_declared`. `tracks_follow_the_table_order_when_the_pids_of_both_kinds_change`
  guards the renumbering.
