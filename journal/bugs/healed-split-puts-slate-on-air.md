# A healed split put the slate on air

Found by a tester, which is a model, on real processes (`healed_split_puts_slate_on_air.py`).

**Symptom.** The slate and one origin were cut off for 3 s. After the heal, every viewer played the slate for 10 s or
more.

**Cause.** Of two live epochs the greater won, which is always that of the isolated side.

**Fix.** Of two epochs that origins follow, the higher rank wins, and then the greater number.

**Cost.** The wire format changes.

**Test.** `healed_split_keeps_the_feed_on_air_and_not_the_slate`.
