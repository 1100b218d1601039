# A standby's `--duration` ended the match

Found by a tester, which is a model, on real processes (`standby_duration_ends_broadcast.py`).

**Symptom.** It expired while the encoder of the main publisher was disconnected, and everything exited.

**Cause.** A publisher counted as a standby only while a rival was live at that instant.

**Fix.** The end of a source ends the broadcast only at the publisher that signed last, or at the only publisher before
the first chunk. `POST /end` at another is refused while that one still runs.

**Cost.** See [the restarted publisher](bug-restarted-publisher-duration-never-ends.md).

**Test.** `standby_does_not_end_the_broadcast_in_an_outage`.
