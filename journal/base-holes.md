# One missing base segment behind a small origin

All figures are from `large_subtree::crash_keeps_promise_3_without_a_skip_behind_a_small_origin`.

## Problem

On one seed in six to ten, some viewers skipped the chunk published 0.6 s after the crash, although no gap exceeded 1.3 s.
I traced seeds 11 and 13.

The orphaned relays all move to the origin and need the same three or four chunks. Live pushes to relays precede that backlog
in its queue, so the last chunk of the backlog reaches the trees at an age of 1.4 to 1.9 s, after several later ones. That is still
in time, but two rules of the viewer then lost it:

1. When another holder supplied a later chunk, the viewer advanced its credit past that chunk, and so past the missing one. Its parent
   no longer pushed it.
2. Neighbours advertise a lag, which shows no hole, so they were asked and declined. The retry delay grows with the square of the
   declines, and left one or two requests for the last second, when most neighbours held the segment.

## Options

| Option | Result | Kept |
|---|---|---|
| The credit stays at the oldest base segment that nobody sends | 2 of 18 seeds fail, with 1 and 2 viewers. Seed 11 had 28 before. | Yes |
| That, and a retry after a sixth of the slack if a later base segment is held | 0 of 45 seeds fail (1 to 45) | Yes |
| The first, and a child's base requests and backfill rank with its pushes | 0 of 5 seeds fail | No |

The retry limit was not measured alone. It needs a later segment so that a publisher's outage causes no further requests.

The last option removes the reordering itself. On seeds 11 to 14 and 23, the oldest verified base segment was 1.6 to 2.3 s old, against
1.6 to 2.6 s with the retry limit, and it needed 17 to 68 % fewer requests. It changes the order of every relay's queue, though, and
seed 13 moved 3.3 viewers per direct child against 2.0. It is the next step if the margin proves too small.
