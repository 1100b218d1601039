# `lost_packet_count` counts a long gap too low

- **Found by:** a developer, which is a model, from the format.
- **Symptom:** A gap of 20 packets of a track counts as 4.
- **Cause:** The only sequence number of MPEG-TS is the 4-bit continuity counter of each PID.
- **Fix:** None is possible. Gaps of 4 and of 20 packets leave the same headers. Timestamps give the duration of a gap but not its size,
  since frames vary in size and a video PES packet states no length. The sequence numbers of RTP and SRT count datagrams, whose PIDs are lost
  with them. The documents define the figure as a lower bound. `/health` depends only on the seconds that have loss or decode errors.
- **Test:** `loss_count_is_the_shortest_gap_that_the_counter_allows`
