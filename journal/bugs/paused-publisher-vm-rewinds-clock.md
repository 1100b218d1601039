# A paused publisher rewound the stream clock

Found by a tester, which is a model, on real processes (`paused_publisher_vm_rewinds_clock.py`).

**Symptom.** After its virtual machine had been paused for 15 s, viewers reported nothing for 15 s more.

**Cause.** Its epoch still seemed live, so it kept its clock, and origins followed that back.

**Fix.** A publisher takes the clock of an origin that followed its epoch and is over 1 s ahead, and starts a new epoch.

**Cost.** None.

**Test.** `publisher_whose_clock_has_stood_still_does_not_rewind_the_stream`.
