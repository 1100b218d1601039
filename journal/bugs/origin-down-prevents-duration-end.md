# The end of a source ended too few broadcasts, or too many

Found by a tester, which is a model, on real processes.

| Trigger | Effect | State |
|---|---|---|
| A takeover, and one of two origins is down | `--duration` ended nothing | Fixed; if both failed together, the end waits |
| A publisher restarts without a feed, beside a standby without one | Both exited as standbys | Fixed |
| A standby restarts in a split, has most origins, or has one that the live publisher lacked | Its `--duration` ended the match | Fixed, unless its whole side restarts |
| A rehearsal is stopped, and later one of two origins | Another publisher's `--duration` ended nothing | Fixed |

**Cause.** A publisher decided from its own history alone: one that had ever stood by needed most origins, and one that had never
signed deferred to any other. A restart erased that history, and a completed takeover never cleared it.

**Fix.** The origins supply the evidence. They tell each other which publisher is live, remember which origins the last owner
reached, and recognize its restart by its name. A first version compared numbers of origins, and kept them indefinitely, which caused the last
two rows. For each origin, the latest evidence now counts. `docs/stream-format.md` has the rule.

A tester then showed two ways in which a dead origin stayed hidden for good. After a restart of the others, nobody reported that the owner lacked it, so origins now
report on every origin of the descriptor. Under a slate, no owner existed, so a slate's list of origins counted like an owner's, which
[went too far](slate-misleads-ownership.md).

**What no rule can fix.** Let a set of servers, with the live publisher, fall silent at one instant. In one run they have crashed, and the
standby's source must end the broadcast. In another they are partitioned from the rest and still carry the match, and it must not. The standby, its
origins and the viewers on its side receive the same datagrams in both until the heal, which can come after any timeout. Every rule is therefore wrong
in one of the two runs, or does not decide. A majority of the origins decided at first, and thus was wrong in both directions. An end cannot be undone, so
the standby now does not decide: it keeps running until the origins return, and then exits or ends the broadcast. `POST /end` works meanwhile.
If the standby and all of its origins have also restarted, the run equals a first start with the other origins down, and the source ends it.

**The side that has restarted.** One publisher that outlasts the restart of the origins [is enough](slate-misleads-ownership.md). Without one, no server on that side
has a memory of the match, and three sources of evidence remain. None was built.

- Silence: an origin that has never answered counts as hidden. Then no file or `--duration` ends a broadcast whose descriptor lists an origin that is down from the start, which is plain use.
- Viewers: their clocks show that a broadcast ran, but not that it still runs elsewhere. A restart of every server, with one origin lost, looks the same. A false viewer could also defer every end.
- A file at each origin with the owner's last list of origins. This would fix the case for origins that keep their disks, but not for a replaced host. It is a new stored format with a write at each
  change of the list. After a publisher and the origins were shut down together without an end, it would also defer the next broadcast's end if one origin did not start.

**Rejected, by reasoning.** An end that the owner revokes at the heal would spare the owner's side. The viewers on the other side would
still exit, a confirmed end would no longer be final, and the stale owner could join and end a broadcast that has started since.

**Cost.** If the live publisher fails together with any origin, even one of ten, the end of the standby's source waits for that origin or for the operator;
5b53e60 ended the broadcast at once. A status has 3 bytes for each origin, and a pong 1 more. The larger messages moved one seed of
`all_layers_return_after_an_outage_on_a_longer_or_reordering_route` over its limit. On 64 new seeds, that recovery takes a median of 21 chunks
with and without the change, and at most 51 and 55.

**Test.** `tests/publishers/source_ends.rs`. Its expected failures are the ends that wait, and the side that has restarted.
