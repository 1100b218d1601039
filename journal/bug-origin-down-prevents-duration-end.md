# The end of a source ends too few broadcasts, or too many

Found by a tester, which is a model, on real processes. All four are open.

| Trigger | Effect | Cause | In 5b53e60 |
|---|---|---|---|
| A takeover, and one of two origins is down | `--duration` ends nothing | A former standby needs a majority of the origins | No |
| A publisher restarts without a feed, beside a standby without one | Both exit as standbys | Each defers to the other | No |
| A standby restarts in a split, or has most origins | Its `--duration` ends the match | It does not know of the other publisher | Yes |
| Every origin reboots after an end, and a publisher's wall clock is 25 s wrong | The next publisher exits | The end's age is estimated from two wall clocks | No |

The first two are the cost of keeping a standby's source from ending a healthy match, which is worse, and `POST /end` is the way out.
Without the estimate in the last, a standby that has reached no origin outlives an end with correct clocks.
The README's known issues name the tests of the first three.
