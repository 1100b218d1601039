# A data stream or a private track put another audio track on air

- **Found by:** testers, which are models, after [earlier fixes](selection-forgets-tables.md).
- **Symptom:** After a PID change beside a data stream or a private track, another track played, or none. So did a data stream that became audio.
- **Cause:** The ranks were updated in place at each table. The codec of a private stream is known only some packets later, or never, so each
  rule had to guess, and the previous table was lost by the time of the answer.
- **Fix:** The selection keeps the last 32 tables and starts of playback, and the ranks are computed from them. A probe's result is written into
  the earlier tables with the same declaration. That replaces the three rules for unrecognized streams. A track waits for a pending probe that could
  change its rank: 0.5 s, or 2 s if a private track has just left.
- **Test:** `data_streams_and_private_declarations_do_not_change_which_tracks_play` plays random tables twice, once with data streams and private
  declarations, and compares the tracks. It passed 60,000 cases. The three former expected failures in `decoding/selection.rs` pass too.

| Tried | Outcome |
|---|---|
| One alternative, in which every private stream is audio | The removal of a data stream looked like a renumbering, and the wrong track started. Each subset of the new streams is now an outcome. |
| A wait beside every new private stream | With ffmpeg, a PID change that also added a data stream gave 0.44 s of silence. There is no wait if the sender declares all its tracks and none is missing. |
| Keeping a start of playback from before the recognition | It marked the tracks as concurrent, so a later PID change gave silence. It is dropped. |

The property test also found two older faults. A track that was blocked kept its waiting packets, and played them at a later table. After a
renumbering, any track before the formerly playing PID could start first.

| AC-3 from ffmpeg over UDP, real processes; tracks A, B, C | Before | After |
|---|---|---|
| `A data`, `B A data`, `B C data` | A, B | A, C |
| `private A`, `B A` with B on the PID of the private stream | A, B | A |
| `private-A`, `B private-A`, `B private-C` | A, B | A, C |
| `private-A empty`, `private-C private-B` | A, 0.12 s of B, C | A, C |

- **Cost:** Another track still plays until the probe ends, about 0.2 s, if a sender's first private track comes before a declared one, or if a
  private track takes the position of a data stream of the same type.
