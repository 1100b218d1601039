# A download at the live publisher blocked `POST /end`

Found by a tester, which is a model, on real processes (`download_at_publisher_blocks_end.py`).

**Symptom.** Behind 3 s of queue it answered 409, and so did the standby.

**Cause.** Exchanges over 1.5 s were ignored entirely.

**Fix.** A late answer still shows that an origin follows the publisher, and confirms the end.

**Cost.** Such a publisher still reports `unreachable`, as documented for round trips over 1.5 s.

**Test.** `live_publisher_whose_answers_are_late_ends_the_broadcast`.
