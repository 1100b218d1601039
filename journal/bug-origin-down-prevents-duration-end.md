# The end of a source ended too few broadcasts, or too many

Found by a tester, which is a model, on real processes.

| Trigger | Effect | State |
|---|---|---|
| A takeover, and one of two origins is down | `--duration` ended nothing | Fixed, unless both failed together |
| A publisher restarts without a feed, beside a standby without one | Both exited as standbys | Fixed |
| A standby restarts in a split, or has most origins | Its `--duration` ended the match | Fixed, except as below |

**Cause.** A publisher decided from its own history alone: one that had ever stood by needed most origins, and one that had never
signed deferred to any other. A restart erased that history, and a completed takeover never cleared it.

**Fix.** The origins supply the evidence. They tell each other which publisher is live, remember how many origins the last owner
reached, and recognize its restart by its name. `docs/stream-format.md` has the rule.

**What no rule can fix.** Let a set of servers, with the live publisher, fall silent at one instant. In one run they have crashed, and the
standby's source must end the broadcast. In another they are partitioned from the rest and still carry the match, and it must not. The standby, its
origins and the viewers on its side receive the same datagrams in both until the heal, which can come after any timeout. Every rule is therefore wrong
in one of the two runs. The majority decides as before: with most origins the source ends the broadcast, and otherwise it does not.
If the standby and all of its origins have also restarted, the run equals a first start with the other origins down, and the source ends it.

**Rejected, by reasoning.** An end that the owner revokes at the heal would spare the owner's side. The viewers on the other side would
still exit, a confirmed end would no longer be final, and the stale owner could join and end a broadcast that has started since.

**Cost.** About 13 bytes in each exchange with an origin, and 1 in each pong. A publisher that fails together with half of the origins, and
restarts under another name, counts as a standby. The larger messages moved one seed of
`all_layers_return_after_an_outage_on_a_longer_or_reordering_route` over its limit. On 64 new seeds, that recovery takes a median of 21 chunks
with and without the change, and at most 51 and 55.

**Test.** `tests/publishers/source_ends.rs`. Its two expected failures are the wrong halves of the two pairs of runs.
