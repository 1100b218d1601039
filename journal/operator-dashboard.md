# A dashboard that shows faults

## Problem
The page knew one node's status and the audience's sum. It could not name a lost origin, did not know that a standby existed, and lost its
charts at each reload. A fault changed one small label. The aim is an alarm within 5 s.

## How servers learn of each other
| Option | Assessment |
|---|---|
| The page or the node polls each server's HTTP port | Not built. Those ports are on loopback, have no authentication, and are not in the descriptor. |
| More fields in the audience summary or the feed status | Not built. Both travel in the simulator, where any change of size shifts every seed's outcome. |
| **An opaque message between a publisher and an origin, which only the driver sends** | It uses authenticated sessions that exist, and needs no configuration. The core stays ignorant of names and codecs. |

Each server forwards only the reports of the other role, with their age. Forwarding all of them would let a dead server's report circulate, and lose
one transit time of age on each hop. The cost of the star: without a publisher, an origin cannot see the others. It shows them as unknown, not as down.

Publishers share one key. A name alone would merge two that run under one name, and hide the loss of either. A random identifier alone would
keep a restarted one down for ever. A report has both, and replaces an entry of the same name only if its process started after that entry's last report.

## The capacity alarm
| Signal | Assessment |
|---|---|
| Viewers without a picture | Too late by construction: 3 s of playout delay, up to 5 s to the next report, and 2 s of summing. It also counts every joining viewer. |
| The origins' granted share, or their unmet demand | Not built. A full origin is normal while viewers bid for upper layers. |
| **Viewers whose advertisement names the base layer as unmet** | Origins already receive it for their price. It precedes the first skip. |

## Where alarms and history live
The node decides, so the page, the log and `tollbridge_alarm` cannot disagree, and an incident is recorded with no page open. It keeps one sample
per second for 12 hours (43,200 × 56 bytes). A query merges them by the worst value, since a mean over the 12 s intervals of a match would flatten a short outage.
Nothing is written to disk: every other server holds the same history. The page polls from a worker, because browsers throttle a hidden tab's timers.

## Measured
`node --test web/dashboard/test/dashboard.test.js` prints the time from each fault to the changed title. Real processes and Chromium on a busy 32-core
host: three origins of 1 Mbit/s, two publishers, and 20 viewers in trees of depth 4 or more.

| Fault | Delay in three runs |
|---|---|
| The live publisher is killed | 3.0 to 3.4 s |
| All viewers stop relaying | 2.5 to 3.0 s |
| An origin is killed | 3.2 to 3.7 s |
| The last publisher is killed | 3.2 to 3.5 s |
| The page's own node is paused | 3.4 s |

A rehearsal with SRT and a standby found a miss: a killed encoder took 6.6 s. The origins never stalled, and the publisher's phase went
from live to standby, and to stalled only after 5 s. The alarm now starts at the first chunk that its input lacks, and took 3.2 s; the ingest buffer
became shorter between the two runs too. A stall of the input's byte count would be earlier still, but a file is read in bursts.

The charts exposed an old inaccuracy: after an origin was killed, the audience read 26 for 20 viewers, because its share lasts 3.5 s and its viewers move sooner. It remains.
