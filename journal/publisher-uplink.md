# The publisher's uplink

## Problem
The publisher sent every stripe unpaced and at equal value. On real processes with three origins and 3 Mbit/s, three times
what the base layer needs, a viewer skipped 86 of 100 chunks while `/health` stayed 200. The publisher also dropped an
origin after 1.5 s of silence, which made an overloaded origin pay for a handshake and lose its feed.

## Options
| Option | Result |
|---|---|
| Always pace, like a relay | Not built. The estimate starts at 2 Mbit/s where ten origins need 49, a standby has no traffic to measure with, and one false estimate would cost the whole audience its layers. |
| One congestion controller per origin | Not built. It would also cover a slow path to one origin, but it is a second estimator, and random loss would imitate a shortage. |
| Lowest layer first, without pacing | The queue is in the link, so the order does nothing: at 1.3 Mbit/s the viewer skipped over half of the chunks. |
| **Pace while most origins lack layers** | Chosen. A feed that fits is sent as before. The estimator has seen the unpaced bursts, so it is ready at once. |

## Figures
Whole peers in virtual time, three origins that need 14.5 Mbit/s, eight seeds, no standby.

| Uplink, queue | Skips | Layers at the end | Estimate at the end |
|---|---|---|---|
| 1.3 Mbit/s, 150 ms | 0 | 1 | 1.30 Mbit/s |
| 3 Mbit/s, 150 ms | 0 | 2 | 3.00 Mbit/s |
| 3 Mbit/s, 20 ms | 0 to 7 | 2 | 3.0 to 3.8 Mbit/s |
| 3 Mbit/s, 2 s | 0 to 1 | 2 | 3.00 Mbit/s |
| 11 Mbit/s, 150 ms | 0 | 4 | 11.0 Mbit/s |

Real processes behind a kernel shaper of 3 Mbit/s skipped 0 of 100 chunks, with and without a standby, in one run each.

## Wrong guesses
- **A fixed order of origins is harmless.** At 11 Mbit/s the queue dropped only the last origin's packets. Two of three origins were
  complete, so nothing was paced or reported. The order now rotates with each segment.
- **An origin need not ask for repairs while no base layer arrives.** That is when it needs them most. With a 20 ms queue, skips were
  11 to 16 in two seeds. It now asks for as long as the publisher says that it signs.
- **800 ms without a base layer means a dead publisher.** Noticing a shortage takes 1.2 s. Two publishers that were both slow took over from each
  other up to 41 times in 45 s. Blocks now keep an epoch live for 2 s, and a standby that knows of a shortage of its own waits for
  the failback delay. With both changes there was one takeover in each of 16 runs.
