# The publisher's state

Superseded by [Several publishers](several-publishers.md).

## Problem
Viewers verify a signature, not a history. If a restarted publisher signs new bytes under a number that
it has used, both versions verify, and two viewers can play different bytes for one chunk. The number
also sets the playout time (chunk n is due at n × 200 ms plus the delay), so a restart must neither
reuse a number nor move the stream clock.

## Options
Only the chosen design was built. The others were rejected by the failure that each allows, and the
figures are computed.

| Option | Fails when |
|---|---|
| Numbers from the wall clock, no file | The clock is set back, or two publishers run. |
| Write the last number after signing | Power fails between the two steps. |
| Flush before every chunk | Safe, but puts five disk flushes a second ahead of publication. |
| A random epoch in the signature for each run | Safe, but every peer must then order epochs, and a relay can replay an older one to a joining viewer. |
| Reserve far ahead (a minute) | A restart must either wait out the reservation or step the stream clock. |
| **Reserve 10 chunks ahead** | Chosen: one flush per 2 s, done just after a chunk has left. A crash forfeits at most 2 s; a drain returns the rest. |

## Details that changed the design
- **Stream time 0 is the moment of `keygen`, not of the first broadcast.** The first plan created the
  state at the first `publish`. A missing file then looks like a new stream, and a directory copied to a
  standby host before the match would start again at chunk 0. With `keygen` writing the file, a missing
  one is always an error, and an old copy still leads to the present number through the clock. The cost
  is that a broadcast does not start at chunk 0; 32 bits last 27 years.
- **Within one boot, elapsed time comes from the monotonic clock.** With the wall clock alone, a step of
  an hour between two runs moves the stream clock of every viewer by an hour. The record holds the boot
  identifier and both clocks, and the wall clock counts only after a reboot, and only forward. If it was
  set back across a reboot, safety holds, but the stream clock loses the length of the outage.
- **The record is one 512-byte sector, overwritten in place.** Writing a temporary file and renaming it
  needs two flushes and replaces the inode, so the lock would need a second file, and deleting that file
  would admit a second publisher. In place, the lock is on the state itself. This assumes that a disk
  writes a sector atomically. Power loss itself was not tested; the tests kill the process, and check
  that the reservation is in the file before a number is granted.

## What it does not cover
Two publishers that run at once from two copies of the state. That needs a third party, such as the
origins, to grant the right to sign, and origins share no state.
