# A slow path to one origin, or a very short queue, lost the base layer

Found by a developer, which is a model, on whole peers in virtual time.

- **Symptom:** Behind a path of 1 Mbit/s, one of three origins had no feed. At 3 Mbit/s, its repairs raised the publisher's traffic from 14.5 to
  56 Mbit/s. Behind an uplink queue of 5 ms, viewers skipped up to 20 chunks.
- **Cause:** Only a majority of the origins started pacing. A very short queue shows no delay, so the estimate took 5 s to fall from 54 to 3 Mbit/s.
- **Fix:** A path that loses half of its blocks in two consecutive windows is limited to the rate that arrives, for 3 s. The first origin then stays
  live, the traffic is under 19 Mbit/s, and 40 new runs of 90 s behind the short queue had no skip, against 60.
- **Failed attempts:** Restarting the estimate from the delivered rate at every tick made it swing between 2 and 20 Mbit/s, and left one layer of
  two. Applying that rate only at an overflow left 7 skips in 24 runs. The limit at first hid the loss that starts pacing, and two equally slow
  publishers then took over from each other in 9 of 32 runs; a limited path now counts as overflowing.
- **Cost:** Each expiry of the limit overflows the path for about 1 s.
- **Open:** A collapse behind a queue of 2 s costs up to 10 chunks, since the queue is full before the first delayed answer.
- **Test:** `slow_path_to_one_origin_carries_the_base_layer_and_wastes_no_uplink`, `slow_uplink_with_a_short_queue_costs_no_chunk`, and
  `slow_uplink_with_a_queue_of_2_s_costs_no_chunk`, which is expected to fail.

## A deep queue (open)

- **Symptom:** Behind 1.5 s of queue and 600 to 3,000 kbit/s, that origin had no feed in 6 to 56 of 60 samples on real processes.
- **Cause:** A limit at the delivered rate drained nothing, and each expiry overflowed the full queue again.
- **Attempt (75d7067, undone):** After a second collapse behind a deep queue, the limit lasts. It follows [the rate floor's rule](feed-stays-late-after-collapse-with-jitter.md)
  until the origin holds all layers and the feed no longer reaches it. From 20 s after the fault, the origin was always live in three real runs,
  and in 84 runs in virtual time with queues of 0.7 to 3 s.
- **Its cost:** That origin had the full rate about 10 to 14 s after its path has recovered, in place of 2 s.
- **Failed attempts:** The second collapse shows no delay, since the standing queue has become the least round trip. Ending the limit at 1.6 times
  the delivered rate alone ended it in every probe, before the queue showed.
- **Open:** A path of 4,500 kbit/s loses under half of its blocks, so it gets no limit.
- **Tests:** `slow_path_to_one_origin_with_a_queue_of_1500_ms_keeps_the_feed_and_recovers`, and
  `slightly_slow_path_to_one_origin_with_a_queue_of_1500_ms_keeps_the_feed`, which are expected to fail.

## Why the lasting limit was undone

Found by a tester, which is a model, on real processes.

- **Symptom:** The path was fast again, but had an outage of 0.3 s every 5 s, or 20 to 30 % of random loss. The origin stayed at 325 kbit/s for over 50 s.
- **Cause:** Every loss of 25 % lowered the lasting limit by a fifth, and stopped its growth for 6 s.
- **Second attempt (64657ce):** Only a delay or a collapse lowered it. Both cases passed, but a stall of 600 ms every 4 s still held the origin at
  345 kbit/s indefinitely. The old bug ends with its cause and this one does not, so both commits are undone.
- **Test:** `limit_of_a_slow_path_ends_despite_short_outages_or_random_loss`.
