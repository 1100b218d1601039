# Needless parent changes

All figures are from the simulator, as parent changes per viewer-minute.

## Problem

`scarce` at 200 viewers made 3.4 changes in the steady period, against a target of 1, and `herd` 23 in all, against 20. A log of
every bid and eviction showed three causes.

1. **A pull ended itself.** A leaf stopped pulling when its neighbours' idle uplink fell, which its own requests caused. It
   took a parent by eviction, saw idle uplink again, and left. A missing segment already ends a pull, so that rule is deleted.
2. **Seeds moved between origins without end.** An origin without a relay for a stripe asks nothing for it. A seed of another
   origin moved there, evicted a child, and left its own origin unseeded. These moves were at the roots of the trees.
3. **Prices lag behind capacity.** In `herd`, a third of all changes were moves for a price difference that lasted seconds.

## Options

Each row changes the first alone, on three to eight seeds of `scarce` and one to three of `herd`, at 200 viewers.

| Change | `scarce`, steady | Its quality | `herd`, all |
|---|---|---|---|
| None | 3.4 | 0.952 | 22.9 |
| **Each recent change costs 200, not 100** | 2.9 | 0.952 | 18.0 |
| Prices rise at 0.3 of the rate, and a move needs 700 | 3.2 | 0.950 | 19.5 |
| A parent with a free slot counts as cheap, and a move needs 700 | 2.5 | 0.952 | 19.8 |
| Demand for a stripe that the relay lacks counts 0.3, not 0.6 | 2.2 | 0.955 | 23.0 |
| A pull starts at three idle stripes, not two | 1.8 | 0.951 | 22.8 |
| No pulls by choice | 1.6 | 0.939 | 22.5 |

The next rows are cumulative, on eight seeds of `scarce`.

| Change | Steady | Quality |
|---|---|---|
| The cost of 200; a pull starts later, and ends only with a missing segment | 2.1 | 0.949 |
| A child of an origin does not move to become a seed | 1.3 | 0.950 |
| **No relay with a working parent does** | 0.9 | 0.948 |
| **A pull starts as early as before** (five seeds) | 1.0 | 0.951 |

Without any price on indirect demand, the steady moves of audience 20 halved, and its quality fell from 0.891 to 0.858. Those
moves carry free slots toward the relays that hold a scarce stripe, so audiences with idle uplink behind symmetric NATs still make
two to five a minute.

Both rules apply to enhancements only. On the base layer they saved few moves, since it is one stripe of 16, and they flipped single seeds of
tests with little margin after a relay's failure.
