# Several publishers

Supersedes [the publisher's state](publisher-state.md). [Publisher handover](publisher-handover.md) revises its rules
for clocks, ends and frozen pictures.

## Problem
A state file reserved each chunk number before it was signed. A copy of the directory defeats that: two
publishers signed different bytes under one number, viewers played both, and a relay that passed on the
second version was banned for a day. The file also set the stream clock, so a reboot with a wrong wall clock
doubled the outage (an hour slow) or caused 60 million skips (a year fast).

## Design
A chunk's identity is its number and a signed epoch. Origins follow one live epoch and hold the clock.
`docs/stream-format.md` has the rules. Only this design was built; each option below was rejected by the
failure that it allows, found by reasoning and then kept as a test.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Who may sign? | A grant from a majority of origins | The publisher must survive the loss of all origins but one. | Anyone who reaches an origin and hears of no live epoch. Origins prefer the greater epoch. |
| How long does an epoch last? | Until a greater one is heard of | A paused publisher wakes and signs before it hears anything, and one with a dead feed takes the stream back. | It lapses after 800 ms without a chunk, and a new one needs answers from after the lapse. |
| What makes it unique? | A counter, or the wall clock | Two sides of a split count alike, and clocks are wrong. | The greatest known number plus a random 32-bit step. It stays exact in a JSON number for about four million epochs. |
| Which epoch does a viewer accept? | Only the greatest seen | If that side of a split dies, or every server restarts, the viewer refuses the real stream for ever. | Any on its timeline, with a change only at a keyframe. |
| What stops a replay? | An origin vouches for each epoch | Each level of a tree would wait one round trip at each takeover. | Origins vouch for the timeline only. On one timeline, an old epoch has no signature for a new chunk number. |
| Two epochs of one chunk in a store? | The greater, or the base layer's, evicts the other | A relay could then send blocks of two contents for one segment, and be banned as their sole source. | Each stripe keeps its first segment and relays it. Playout uses those of the base layer's epoch. |
| Two publishers at one origin? | A new key type for each process | It changes the descriptor, or needs a certificate in the handshake. | Sessions of the feed key are told apart by the incarnation that handshakes already carry. |
| Which origin's clock? | The first to answer | An origin that was cut off holds a rehearsal's clock, or one that has drifted by seconds. | The one on which a chunk arrived most recently. |
| Every server restarts? | Take the clock from viewers | Any viewer could then set it. | The state file and the wall clock. If they are wrong, chunk numbers jump once. |

The cost of keeping the first segment is quality during a split: a viewer whose stripes come from both sides
plays only the layers below the first foreign stripe. The header grows by 12 bytes, 0.5 kbit/s per stripe.

## Wrong guesses
- The first rule for "not started yet" ended the wait for good at the first live answer. A viewer that joined
  between the last chunk's publication and its arrival at the origin then said "joining" for ever. The simulator
  showed it on 2 of 8 seeds. The latest answer now decides, until a chunk has played.
- A standby without a feed of its own reported `standby` and was healthy, though it could not take over. It now
  reports `stalled`.
- Separate sessions for the feed key broke the mesh baseline, which looked its publisher up by key.

## Figures
Real processes on loopback, with a 3 s playout delay. `cargo test -p tollbridge --test cli publishers` runs the
cases; the gaps were printed from three runs of it.

| Case | Chunks skipped |
|---|---|
| Synthetic source: crash, pause or SIGTERM with a standby, or an immediate restart | 4 (0.8 s) in all 15 takeovers |
| RTMP feed that stops, with a standby that has a feed | 6 (1.2 s) in all 3 |

After a 30 s outage and a wall clock an hour slow or a year fast, playback resumed 3.5 s and 3.2 s after the
publisher's start, of which 3 s are the playout delay.

## A picture that stops while the sound continues
The publisher repeated the last picture and stayed healthy, with one log line. A broadcaster with a standby
wants the better feed, and one without wants the commentary to go on. The options were compared by reasoning.

| Option | Fails when |
|---|---|
| Treat it as a dead feed | There is no standby, or both share the camera: viewers lose the sound too. A screen capture that sends no frames for a still slide goes off the air. |
| Stop signing for one takeover interval, then resume | There is no standby: each pause of the picture costs over a second of sound. |
| Yield only to a standby that has pictures | Not built. The live publisher does not know of standbys, so `Feed` would have to carry their state. |
| **Keep signing, and fail `/health` after 2 s** | Chosen. The documented alert fires, but an operator or a supervisor has to restart the publisher. |
