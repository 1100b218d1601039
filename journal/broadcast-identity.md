# Which broadcast an end stops

Revises [Publisher handover](publisher-handover.md). `docs/stream-format.md` has the rules.

## Problem
An end stopped every process whose uptime exceeded its age. Testers, which are models, broke that on real processes in four
ways: a reboot replaced the age by a wall clock's, a sleeping page understated its uptime, an origin dated a second copy of
an end later than the first, and a publisher of an ended broadcast made a new end.

## Options
All were rejected by reasoning, not by measurement.

| Identity | Why not |
|---|---|
| A counter that origins keep | An origin with an empty disk counts from 0 again. |
| A random identifier that a process adopts from an origin | A new publisher adopts the old one from an origin that missed the end, and is stopped when that origin catches up. |
| The wall clocks of publishers and viewers | Viewers' clocks are often wrong. |
| **An interval of a timeline** | Chosen. Every node already shares the stream clock, an origin that missed the end still has the right time, and a file needs no clock. |

The age remains for a process that never met the timeline: one that reached no origin before the end, or was on another
side of a split. After a reboot, one slow wall clock would stop the next match, so [two estimates](bugs/unconnected-standby-outlives-end.md) must agree.

One latest end would need an order between timelines, and each candidate (ages, counters, wall clocks) fails under one of the
faults above. Nodes therefore keep the latest end of each timeline. Its number only decides which timeline is forgotten first.

## Two ends of one broadcast
"The earlier request counts" fails when a cut-off publisher got 504, the operator then got 202 from the standby, and the
first returns: a viewer that started in between would outlive a confirmed end. "Whichever a node learns first" does not
converge. The rule is that the end which reached an origin first counts, which every node can compute from the two ends.

## The random schedules
Two invariants had been narrowed. No publisher that starts after an end's request may stop, as originally. The original
conditions for renumbering hold again, a timeline must survive if a surviving process signed in the last second, and every
schedule also runs with the original warm-up
of 2.5 s. Survival fails there in 2 of 500 schedules: a timeline that is split before it settles loses to a younger one that
settles. Preferring age had failed before ([Publisher handover](publisher-handover.md)), so
`unsettled_timeline_survives_a_split` shows this as an open fault. The viewers of one side must renumber either way, and preferring age would let
a timeline that origins carried for under 3 s displace one that the audience has played for an hour.

In 5 of 3,000 schedules of consecutive broadcasts, a viewer renumbered without any cut. In each, every server was killed, a
publisher's state was wrong, and viewers restarted. That is the known limit of renumbering, and the invariant permits it.

Of 100,000 new schedules of consecutive broadcasts (seeds from 200,000), 25 failed.

| Count | Kind | State |
|---|---|---|
| 21 | Wall clocks up to a day apart, and an end on a timeline that a process had never met. Classified from the schedules, not traced. | Mostly fixed: see below. |
| 2 | A viewer renumbered after a publisher and an origin restarted in a split. | Open, as above. |
| 1 | An older selection outlasted one whose publisher had since ended. | Origins now also take selections from such a publisher. |
| 1 | An origin returned with a second end of one broadcast after the next had ended, and that replaced the next end. | Fixed by keeping earlier ends. Comparing only `previous_number` would let such an end stop a live match after origins have lost their disks. |

Origins and viewers now have correct wall clocks in these schedules, since the ages of ends depend on them. The rules were then tried on new seeds:

| Seeds | Failures | Cause | State |
|---|---|---|---|
| 30,000 from 400,000 | 5 | A sole origin raised the age by a publisher's fast wall clock, and viewers never evaluated the end again. | A disputed age is withheld. |
| | 1 | A publisher with a fast wall clock had connected 0.5 s before the end. | Its first contact lasts one round trip. |
| | 1 | Simultaneous ends of two timelines replaced each other by their noisy ages, and one was never confirmed (inferred from the trace). | Within 1.5 s, both count. |
| 60,000 from 430,000 | 2 | A publisher with a fast wall clock signed on another timeline. | [Open](bugs/unconnected-standby-outlives-end.md). |
| | 1 | A viewer renumbered after a publisher and an origin restarted in a split. | Open, as above, and not traced. |
| 40,000 from 500,000 | 0 | | |
