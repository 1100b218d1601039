# Planned switches lengthened the failback

Found by a tester, which is a model, on real processes (`operator_takeovers_delay_failback.py`).

**Symptom.** After three switches and back, the first failback took 80 s.

**Cause.** Every lost epoch doubled the delay.

**Fix.** An epoch that a signing publisher loses to the selected one does not count, unless that one is healthier.

**Cost.** None.

**Test.** `operator_switches_do_not_lengthen_the_failback_delay`.
