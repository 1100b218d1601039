# The selection forgot earlier tables

- **Found by:** a tester, which is a model, on real processes. The first case came from [an earlier fix](table-change-replaces-audio-track.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Track 2 played for good if track 1 was a private stream, as in ffmpeg's `.m2ts` with AAC | The probe recognized track 1 after track 2 had started, so it counted as added, and ranked behind | A stream that was unrecognized when the ranks were set takes its position in the table | `private_track_keeps_its_number_although_it_is_recognized_late` |
| After a track was inserted or removed, an outage of 4 s changed the playing one | Every connection took its ranks from the table | The ranks hold if the table is the same and declares the playing streams | `new_connection_keeps_the_ranks_only_with_the_same_table_and_the_playing_track` |
| A concurrent program that had left the tables for 5 s later replaced the playing one | The known programs were overwritten | Former programs are kept until the playing one has a successor | `concurrent_program_that_has_left_the_tables_does_not_return_as_a_successor` |
| After one earlier change, a new PID in the playing track's position gave silence or another track | Positions were looked up in the order of the ranks | They are looked up in the previous table | `new_pid_in_the_position_of_the_playing_track_succeeds_it_after_an_earlier_change` |

- **Cost:** Until a private first track is recognized, the next one plays, as in 0.1.0. A reconnect while the playing track is absent from
  the table still selects anew, because that is the remedy for a shift of the audio PIDs.

## Follow-up

A second tester, which is a model, found that the last fix counted data streams as audio positions. New audio PIDs in a table that also
gained or lost one gave silence or track 2. Positions are now compared only if every stream that could be audio has been recognized, so a
feed with such a data stream keeps the fourth bug. It also found an older bug: a table change starts the probes again, the playing private
track counted as removed meanwhile, and an added track replaced it. A stream now stays recognized while it is declared.

The new state also lasted too long. Audio on the PID of a former data stream replaced the playing track, and programs 1 and 2, then 3, then 2 gave
no picture. An unrecognized PID is now forgotten when it leaves the table, and the former programs at a succession. A PID that turns from data into
audio in one change still counts as a track that was recognized late.

**Tests:** `data_stream_takes_no_rank_when_the_audio_pids_change`, `added_track_does_not_replace_a_private_one_that_is_probed_again`,
`private_track_keeps_its_number_when_the_audio_pids_change`, `track_on_the_pid_of_a_former_data_stream_does_not_replace_the_playing_one`,
`successor_may_take_the_number_of_a_program_that_left_with_its_predecessor`.

Three cases remained, until the ranks were [computed from the recorded tables](private-stream-changes-selected-track.md).
