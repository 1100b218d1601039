# A link collapse with an address change takes over 3 s

Known from earlier runs. A tester, which is a model, reproduced it on real processes at 5b53e60. Other figures are from the simulator.

- **Symptom:** Relays fell to 400 kbit/s down and 200 up. 7 of the 18 that changed their address 1 s later had a gap of 3.0 to 4.0 s, and none of the other 18.
- **Causes:** Every answer went to the old address, until a neighbour's challenge had passed the full queue, about 2.6 s into the gap. The viewer then
  waited for the timeouts of the lost requests, and sent new ones to neighbours whose NATs dropped them. The packets of new sessions also raised its
  estimate, so it refilled its uplink with 1.3 s of padding or media ahead of the requests.
- **Fix:** The first challenge from a neighbour repeats the requests, right behind the echo reply. After a silence, the neighbours that have not followed
  count as unresponsive. No estimate ends a collapse before the base layer is pushed again.
- **Tests:** `promise_3_holds_after_a_collapse_with_an_address_change`, which was expected to fail before, `each_new_address_is_reported_as_one_challenge`.

The second workload has the links of the fault search. Three times a run, 4 to 10 of 40 viewers collapse, and 60 % of all change their
address from 0.5 s before that to 2 s after it. Counts are the gaps above 2.6, 2.8 and 3 s.

| Change | `link-collapse-with-address-change`, 12 runs | Second workload, 72 runs |
|---|---|---|
| None | 46, 21, 8 | 101, 42, 13 |
| Each challenge repeats the requests | 22, 2, 0 | |
| That, and the collapse lasts through the gap | 23, 0, 0 | 64, 26, 10 |
| **Those, for the first challenge only** | 25, 0, 0 | 69, 27, 16 |
| Those, and a window of 10 kB once answers arrive (not kept) | 28, 2, 0 | 66, 23, 10 |
| That, and [stale blocks](download-behind-deep-buffer.md#the-viewers-own-queue) close the window | | 60, 21, 3 |

A neighbour repeats its challenge for every 100 ms of the viewer's queued packets. Answering each with requests fetched every segment up to five times, and
cost half as many skips again.

With the collapse lasting only through the gap, the uplink still filled right after the first segment, and 2 of 8 runs had over 3 s of skips. The simulator had added to that: it counted each
handshake packet as a full block, which raised the estimate. With both corrected, skips fell from 8,500 to 2,600 per million.

On real processes, the tester's script also kills two parents, so its relays have three faults. It passed one run, with gaps of at most 2.7 s. In another, on busier cores, 3 of its 18 collapses
took 3.09 to 3.15 s. `search --minimum-links --first-seed 731001 --count 300` fails 9 schedules against 16, which includes other changes of the core.

## Open

- **An address change about 2 s after the collapse** voids the answers in the queue. If a parent's backlog has kept that queue full, the challenge
  takes 1.5 s, and the gap is 3.4 to 3.5 s. A viewer can send nothing that passes the queue sooner.
- **A collapse 0.5 s or more into another gap,** or a partition that takes the origin which the viewer has asked.
- **An uplink outage after a collapse** (`promise_3_holds_in_an_uplink_outage_after_a_collapse`). All 40 viewers of that scenario stop relaying at once, and
  their origin has 17 slots. Some violators have no outage at all: they wait for relays whose estimates rise by 2 % per tick. Others fill
  their 50 kbit/s with punches and handshakes for the origin's introductions.

| Attempt on `uplink-outage` | Violators in 8 runs | Skips per million |
|---|---|---|
| None | 31 | 54,600 |
| A received rate above twice the estimate ends an overload | 26 | 29,200 |
| No punch while the answer clock is stopped | 14 | 59,600 |
| Both | 33 | 29,500 |

A parent that resumes the base layer of a child which has withdrawn its credit and then fallen silent changed nothing in 12 runs, since 50 kbit/s still deliver packets. With uplinks of 1 kbit/s, it raised
the violators from 13 to 33. Those runs are on a later core, in which relays stay at their origin, and the scenario has 104 violators in 12 runs.
