# A slate misled the decision on whose source may end the broadcast

Found by testers, which are models, on real processes at 73dcb91. The last row is from a developer, also a model.

| Trigger | Effect |
|---|---|
| A slate is live when a split begins, and the main publisher goes live on the other side. A standby starts on the slate's side, and its `--duration` expires. | The match ended at the heal. |
| The same, but the slate's own `--duration` expires. | The same. |
| The main publisher is live throughout. The slate's origin restarts in the split, and then the standby starts. | The same. |
| The slate takes over, and crashes together with one origin. The main publisher returns, and its `--duration` expires. | Nothing ended. |
| A slate takes over while a standby's end waits for an origin. | The standby exited without an end. |
| The split heals while a standby's end waits and the main publisher's encoder is disconnected. | The match ended. |

**Invariant.** The end of a source never stops a match that a live feed of higher standing may still carry. The order is the owner, then a feed with
most origins, then any feed, then a slate. A false end is worse than a deferred one, and a deferred one shows as a warning, the phase `stalled` and a 503.

**Cause.** Since ef4d82a, origins recorded a slate as the owner. Its statuses replaced the main publisher's record, and marked an unreachable origin as
having no publisher. Only an owner can say that: it outranks whatever starts there, and a slate outranks nothing.

**Fix.**

- The last feed that owned the broadcast stays the owner under a slate. Origins also recognize it by its session, since its next epoch was not recognized.
- A slate's list of origins counts only before any feed has signed, and only if it has more than half of them. A feed on the other side then has the lower rank.
- A slate's own end waits for every origin.
- A publisher that is not the owner reports its hidden origins, so a restarted origin regains that evidence.
- `POST /takeover` makes a feed the owner although an origin is hidden. Its source would have ended the broadcast without the split, too.
- A deferred end ignores an unselected slate, and is cancelled when an origin reports that another feed has signed since this publisher took over.

At 430ac97, it was cancelled when the owner's process reported again. A further tester showed that wrong in both directions. The match ended if the owner had signed through
the split and then stopped for a break. A slate's end was lost if the owner only ran beside it without a feed. Both have a test now.

**Rejected, by reasoning.** Undoing ef4d82a alone defers the end of every match after one of ten origins has crashed under the slate that precedes it. Taking
an origin's clean exit as evidence helps only after SIGTERM, and needs the time of the exit in each report.

**Cost.** Three ends that were immediate now wait for the origin or for `POST /end`. Each equals one of the false ends above until the heal.

- Half of the origins or more are lost under a slate, before the first feed. `source_ends_the_broadcast_after_an_origin_was_lost_under_a_slate` loses one of two,
  so it is now an expected failure, and a test with one of three is new.
- An origin is lost under a slate after a feed, and a publisher with another name continues without `POST /takeover`.
- A slate's own source ends while any origin is down.

A status grows by 2 bytes, and 3 for each hidden origin, only at a slate or beside a hidden origin, and an answer to a publisher without a feed by about 5. Simulated runs with one publisher are unchanged.

**Test.** Ten cases in `tests/publishers/source_ends.rs`, and `split_schedules.rs`. Before the fix, 84 of its 500 schedules failed: 71 false ends, 9 lost ends, and 4 ends
of the owner that waited. A first version of those schedules also restarted an origin beside a paused former owner, and 1 of 4,000 then ended the match. That is
[the side that has restarted](origin-down-prevents-duration-end.md).
