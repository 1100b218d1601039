# A returning publisher ended the next broadcast

Found by a tester, which is a model, on real processes (`stale_publisher_ends_next_broadcast.py`).

**Symptom.** A partitioned publisher's `--duration` expired after its standby had ended the broadcast. At the heal, the
next broadcast stopped.

**Cause.** Origins took any later end, whoever had made it.

**Fix.** An end holds its publisher's uptime. Every node discards one whose publisher started before another end that
reached an origin first. See [broadcast-identity.md](../broadcast-identity.md).

**Cost.** The wire format changes.

**Test.** `publisher_of_an_ended_broadcast_does_not_end_the_next_one`.
