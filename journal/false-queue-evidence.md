# Two wrong readings of the downlink's queue

All figures are from the simulator. Both faults needed no failure of any peer. I found them by printing the true queue beside the
viewer's estimate, for viewers that skipped.

## An estimate that froze

A 4G viewer with 1.6 Mbit/s kept four layers for 10 s behind a full queue, and skipped 6 s. Its estimate stayed at 88 ms while the queue grew to
1.3 s. A path counts only after one of its packets has found the link idle, and with 12 ms of jitter that needed a gap of over 30 ms. The viewer had filled its link
from the start, so no parent's path had one.

| `deep-mobile-joins`, seeds 1 to 28 | Skips per million | Violators of promise 3 |
|---|---|---|
| No change | 586 | 2 |
| Any path counts while its delay is at least the last sample's | 347 | 1 |
| **A packet right after a punctual one, of a path that counts, has found the link idle** | 60 | 0 |
| Both | 56 | 0 |

`narrow-downlinks` at a playout delay of 2 s did not change measurably.

## Idle time that passed for another flow

At 400 kbit/s, a packet's own transfer takes 25 ms, so every packet seemed to have waited. The idle time between two bursts then counted as
another flow's. The estimate became half of the initial 8 Mbit/s, and the viewer added a layer.

| Viewers that join at 400 kbit/s | Sample | Wait 4 s or skip |
|---|---|---|
| No change | 1,055 | 1.7 % |
| The threshold of a wait includes the transfer time | 2,098 | 0.43 % |
| **A gap counts only up to the packet's own wait** | 3,150 | 0.35 % |
| That, and the assumed estimate is at most four times the subscribed rate | 3,150 | 0.35 % |
| All three | 3,150 | 0.44 % |

The transfer time needs an estimate, which a viewer lacks in its first second. Of the remaining viewers, about half take up to 2 s to measure their
rate, and so start a keyframe later. In the traces of the others, repairs and pushes overflow the short queue after a parent's burst.
