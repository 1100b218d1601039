# Figures that cannot say "fine" when it is not

## Problem
Four figures were computed from the part of the system that worked.

| Figure | Source | Wrong answer |
|---|---|---|
| Audience | A sum up the base tree | With two 1 Mbit/s origins and 15 viewers that do not relay: 4 viewers, none without a picture. It was 15 and 11. |
| Origin traffic | Granted uplink | It stayed at the granted rate after the publisher had gone. |
| The player's "Live" | The viewer's status, and whether the video had ever played | "Live" over the last frame after the viewer restarted without a feed. |
| The report's chunks without a picture | Eligible viewers only | 0.000 % on `base-shortage` with 2,000 viewers, where viewers are eligible for 0.6 % of their time. |

## Audience
| Option | Assessment |
|---|---|
| Origins count the viewers that they refuse | Not built. A viewer asks several origins and is counted several times, and one that never asks is not counted. |
| The tree, and a report to the primary origin while there is no base parent | Not built. Every change of path counts a whole subtree twice or not at all, the delay grows with the depth, and a false report counts for 2,048 viewers. |
| **Every viewer reports only itself, to its primary origin** | One path in every state. The origin already holds that session and answers its ping every 4 s, so a report adds 8 to 17 bytes and no packet. A false report counts for one viewer. |

A viewer changes its primary origin every two minutes, and every 5 s while the feed is stalled. Expiry
alone would count it twice for 13 s each time, so it withdraws its report from the previous origin. If
each origin summed on a timer of its own, a viewer that moved between two timers would still be in two
shares or in none. The origins therefore sum when the publisher's total arrives, and answer it.

Simulator, `matchday` with 300 viewers, seeds 1 to 9. The second build also holds other changes.

| Sum | `control_share`, mean | `quality_efficiency`, mean and range |
|---|---|---|
| Up the base tree | 0.385 % | 0.9942, 0.9906 to 0.9954 |
| At the primary origin | 0.387 % | 0.9938, 0.9907 to 0.9951 |

The expected saving in bytes did not appear at this size. The probable cause is the exchange between
the publisher and each origin, which is twice as frequent and does not grow with the audience.

The costs: a viewer's `/status` no longer sums its subtree, a viewer that no origin answers is not
counted, and a crashed viewer or a lost withdrawal is counted for up to 13 s more.

A sum carries the number of origins that it covers and lacks. That one pair describes an origin without
a publisher, a publisher without an origin, and every case between them. The playout reports no skips
before its first chunk, so a viewer that has played nothing for 10 s counts 50 of them.

### An origin's cost
An origin summed all reports for each publisher's total, and scanned them once a second for expiry. One thread, the `dev`
profile, 100 rounds in which every viewer reports; the range of three runs on a loaded machine:

| Table | Viewers | Per report | Per total | Per second |
|---|---|---|---|---|
| Scanned | 4,000 | 59 to 68 ns | 43 µs | 52 to 53 µs |
| | 20,000 | 109 to 122 ns | 245 to 275 µs | 320 to 349 µs |
| A running sum, and a tree ordered by expiry | 4,000 | 484 to 628 ns | below 1 µs | 1 to 2 µs |
| | 20,000 | 679 to 948 ns | 1 µs | 2 µs |
| **A running sum for each second's reports, which expires as a whole** | 4,000 | 19 to 22 ns | 3 to 4 µs | 3 to 4 µs |
| | 20,000 | 23 to 24 ns | 4 µs | 3 to 4 µs |

The tree was the first guess, and it cost more CPU than the scans: at 5,000 reports a second, about 4 ms against 1.2 ms.
The batches take 0.13 ms, and a mass expiry costs nothing extra.

### Missing origins
The core counted the origins whose addresses it had, so one whose name never resolved was not missing. The resolver now
lists such an origin with the unspecified address, and the core counts the entry and then drops it. A separate count in
`StreamDescriptor` would have been a second value to keep consistent in `set_origins`, and a break for every embedder.

The pair of covered and missing origins does not describe every case after all. With one of two origins dead, the other
shows "1 of 2", exactly as without a publisher, and its page blamed the publisher. The status now also has the number of
publishers that report.

## The dashboard's state
The header came from the phase, and `/health` had a second rule for a frozen picture, so the two disagreed. Copying the rule
into the page would have lasted until the next one. The page now reads `/health`, and shows its reason whenever it fails.

## The player
A list of the causes of a frozen picture cannot be complete: the viewer does not know that the browser's
decoder has stopped. "Live" now needs evidence from the video element: its position and its frame count
advanced in the last second, and a 48 × 27 thumbnail changed in the last 3 s. The thumbnail covers a
feed that repeats one frame. That may be intended, as for a title card, so it changes only the badge.
The status only explains why there is no picture. If the viewer plays and the element does not for 5 s,
the page opens a new connection.

## The report
The reference scorer's metrics stay as they are, because the promises apply to eligible viewers. The
headline comes from a second count over all running viewers. On the run above it is 59 %. Explicit skips
are only 36 % of the reported chunks, because 597 viewers never played and so reported none.
