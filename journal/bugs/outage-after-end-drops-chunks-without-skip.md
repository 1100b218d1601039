# An outage after `POST /end` dropped the last chunks without a skip

**Symptom.** If no chunk arrived for about the playout delay after the request, viewers exited without the rest of the buffered
input, and reported nothing for it. That broke promise 2.

**Cause.** An origin declared the last chunk final 800 ms after the feed had stopped. A publisher behind an outage looks like one
that has crashed, and the end said nothing about the input that was still to come.

**Options.**

| Option | Why not |
|---|---|
| Wait longer before the last chunk is final | An outage that exceeds the wait still loses chunks silently. |
| Report skips for a fixed 10 s after every end without a signed last chunk | It is right for SRT's largest latency, and delays the exit by 10 s whenever a publisher is stopped right after the 202. |
| **The end states a bound** | Chosen. The bound travels with the end, so it needs no message during the outage. |

**Fix.** The end has `max_last_chunk`: the request's time, the source's buffered input, and a margin. The signed last chunk clears it.
A viewer treats an end with a bound as open, and reports each missing chunk up to the bound as a `no_feed` skip. The field is optional
in the end file.

**Wrong guess.** A margin of 1 s passed every test on the simulated network. On real processes a file ended 3 chunks beyond it:
it is read 1.4 s ahead, and its reported delay is 0. The margin is 2.4 s.

**Cost.** If the publisher never returns, viewers report up to 12 skips for chunks that it did not sign.

**Tests.** `long_buffered_input_is_reported_after_an_outage_beyond_the_playout_delay`, with outages of 2.9 to 9 s, and
`buffered_input_that_never_arrives_is_reported_as_skips`.
