# A short outage at the end lost the last chunks

Found by a tester, which is a model, on real processes (`publisher_outage_at_end_loses_last_chunks.py`).

**Symptom.** After 1.6 s without a link around the last chunk, viewers exited without the last five.

**Cause.** An origin closed the broadcast after 800 ms, and then neither requested nor accepted later chunks.

**Fix.** An origin requests and accepts chunks up to the last one that the end names. A viewer takes the greatest
announced last chunk.

A later tester used an SRT latency of 4 s and an outage of 1.2 s. Up to 8 of 8 viewers omitted 15 to 24 chunks: once the base layer had returned, their next ping
came after the announced chunk was due. A viewer that holds a later chunk now pings every 0.5 s.

A third tester cut one of two origins off during that input. It announced its last chunk as final, and its viewers omitted 22 to 24. They now continue with the epoch that plays,
as far as another origin reports the end as open (`origin_that_is_cut_off_during_the_buffered_input_does_not_shorten_it`). That was a partial fix. If the origin stayed cut off, 1 to 3 of 8 viewers still
exited early in 2 of 5 runs on real processes, and in 4 of 5 with a playout delay of 2 s.

A trace of four such viewers showed the cause. Neighbours supplied them, so they pinged only every 2 s, and only the cut-off origin. Its final chunk was already
due when they heard of it, and they ended at once, although they held 10 further chunks of the same epoch.

A viewer now decides by the epoch, since the next broadcast has another one. It continues the epoch that played when it first learned of the end, as far as it holds
chunks, for up to 10 s after the announced one. All 14 runs then passed, seven at each playout delay.

The first attempt continued any epoch that had started by the announced chunk. In 3 of 30,000 random schedules, viewers then played 10 s of the next broadcast:
the end was of another timeline, so its converted chunk number lay after that broadcast's start.

**Cost.** If no chunk arrives before the announced one is due, viewers still end there. On loopback with a playout delay of 3 s, an outage of 2.5 s now passes
(it failed before), one of 2.8 s passed in 2 of 3 runs, and one of 3 s fails. A viewer that did not yet play the ending epoch when it learned of the end still depends on an origin's answer.
One whose publisher is cut off from another's end can play up to 10 s beyond that end.

**Test.** `buffered_input_plays_after_an_outage_around_the_last_chunk` and `long_buffered_input_plays_after_an_outage_within_it`;
`relayed_buffered_input_plays_at_a_viewer_that_reaches_only_a_cut_off_origin` and the `epoch_` tests of the playout. [A bound in the end](outage-after-end-drops-chunks-without-skip.md) removed the first cost.
