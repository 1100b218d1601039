# Restarted origins did not tell viewers of the stored end

Found by a tester, which is a model, on real processes (`stored_end_not_sent_to_viewers.py`).

**Symptom.** A viewer that was cut off at the end, and returned after the origins had restarted, reported skips
indefinitely.

**Cause.** A pong carried the end only with its last chunk, which the origin derived from a stream clock that it no
longer had.

**Fix.** An end holds its timeline and last chunk, also in the file. A viewer without that timeline converts by the age,
or ends at once. See [broadcast-identity.md](../broadcast-identity.md).

**Cost.** The file and the wire format change.

**Test.** `confirmed_end_outlasts_a_lost_disk_and_a_reboot_and_spares_the_next_broadcast`. The random schedules no
longer exempt origins without a clock.
