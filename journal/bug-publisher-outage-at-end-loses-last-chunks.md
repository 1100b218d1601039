# A short outage at the end lost the last chunks

Found by a tester, which is a model, on real processes (`publisher_outage_at_end_loses_last_chunks.py`).

**Symptom.** After 1.6 s without a link around the last chunk, viewers exited without the last five.

**Cause.** An origin closed the broadcast after 800 ms, and then neither requested nor accepted later chunks.

**Fix.** An origin requests and accepts chunks up to the last one that the end names. A viewer takes the greatest
announced last chunk.

A later tester used an SRT latency of 4 s and an outage of 1.2 s. Up to 8 of 8 viewers omitted 15 to 24 chunks: once the base layer had returned, their next ping
came after the announced chunk was due. A viewer that holds a later chunk now pings every 0.5 s. It cannot decide by itself, since the chunk may be the next broadcast's.

A third tester cut one of two origins off during that input. It announced its last chunk as final, and its viewers omitted 22 to 24. They now continue with the epoch that plays,
as far as another origin reports the end as open (`origin_that_is_cut_off_during_the_buffered_input_does_not_shorten_it`). That is a partial fix. If the origin stays cut off, 1 to 3 of 8 viewers still
exited early in 2 of 5 runs on real processes, and in 4 of 5 with a playout delay of 2 s. That was not traced; they probably reach the announced chunk before they hear from the other origin.

**Cost.** If the outage outlasts the playout delay, viewers still end at the last chunk that an origin knows of.

**Test.** `buffered_input_plays_after_an_outage_around_the_last_chunk` and `long_buffered_input_plays_after_an_outage_within_it`. The cost has an expected failure.
