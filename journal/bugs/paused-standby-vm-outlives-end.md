# A standby that was paused during the end went live

Found by a tester, which is a model, on real processes (`paused_standby_vm_outlives_end.py`).

**Symptom.** A standby and a viewer whose clocks had stopped across the end did not exit.

**Cause.** Their uptimes were below the age of the end.

**Fix.** They keep the stream time of their start. See [broadcast-identity.md](../broadcast-identity.md).

**Cost.** The wire format changes.

**Test.** `stream_time_decides_on_a_known_timeline_and_the_age_on_another`.
