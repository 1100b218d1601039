# An old end cleared `no_feed` at every server

Found by a tester, which is a model, on real processes (`previous_end_clears_no_feed_alarm.py`).

**Symptom.** An origin that started with an empty disk during an outage of a second broadcast reported `ended`.

**Cause.** It learned the first broadcast's end from the running publisher, and took any end for the present state.

**Fix.** A status says whether its broadcast has begun. An origin reports `ended` only if a publisher of the ended
broadcast has reported to it, and none of a later one that has begun.

**Cost.** The wire format changes.

**Test.** `origin_that_learns_the_previous_end_in_an_outage_does_not_report_an_end`.
