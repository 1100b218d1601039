# `publisher_down` was cleared or raised falsely

Found by a tester, which is a model, on real processes.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| A restart fails within a second | The alarm cleared | The new entry was not expected to last yet | It inherits that from the entry that it replaces |
| A publisher restarts while an origin's host is paused | A lasting false alarm | The old process seemed to have run beside the new one | A process that has not reported since another of its name was first seen is replaced |
| A publisher exits over 2.5 s after its end, without a last chunk | A lasting false alarm | Times assigned a publisher to a broadcast | Each report has the number of the end before its broadcast |

**Cost.** About 10 bytes in each report. A crash is hidden if another publisher of the same name first reports after it.

**Test.** `restart_that_fails_at_once_does_not_clear_the_alarm`, `publisher_that_restarts_while_an_origin_is_paused_replaces_its_entry`,
`publisher_that_exits_long_after_its_end_is_not_down`.
