# A publisher with one of four origins stayed live

Found by a tester, which is a model, on real processes (`publisher_with_one_origin_stays_live.py`).

**Symptom.** Its viewers lacked the base layer, beside a standby that reached all four.

**Cause.** The number of origins only prevented a failback.

**Fix.** A publisher that fewer than half of the origins answer is less healthy.

**Cost.** A takeover also happens if the remaining origins could have carried the audience.

**Test.** `publisher_keeps_the_stream_with_one_origin_unless_a_standby_reaches_most`.
