# An end was confirmed that no disk held

Found by a tester, which is a model, on real processes (`end_confirmed_on_full_disk.py`).

**Symptom.** With a full state volume, `POST /end` answered 202. After a graceful restart of the origin, a partitioned
standby went live.

**Cause.** The origin tried the write once, logged the error, and confirmed the end regardless.

**Fix.** An answer tells "received" from "stored". A thread repeats a failed write every 500 ms and once more at the
exit. The publisher answers 202 once two origins have synced the end, or one has and no second does within 1 s.

**Cost.** 202 comes up to 200 ms later. If no origin can write, `POST /end` answers 504 and the publisher exits with
status 2 after 30 s. Viewers and standbys still stop.

**Test.** `end_is_confirmed_only_once_a_disk_has_it_and_plays_out_meanwhile`,
`failed_write_is_not_confirmed_and_is_repeated_while_running_and_at_the_exit`,
`origin_logs_a_corrupt_or_unwritable_end_file_and_serves`.
