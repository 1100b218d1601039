# No picture and no true cause behind a path MTU of 1,240

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** the viewer stayed `joining`, or reported `no_capacity` if the MTU fell during playback.
- **Cause:** blocks have a fixed size and are not fragmented, while control packets pass.
- **Fix:** [smaller datagrams](small-path-mtu-blocks-browser.md) pass an MTU of 1,128 over IPv4 and 1,148 over IPv6, and
  [`no_capacity` needs a refusal](false-no-capacity.md). Below those sizes, the phase is `mtu_too_small`: 5 s
  without a full block, in which sequence numbers show that a third of the packets were lost. The absence of full blocks alone
  would also blame the path for a parent that sends none. A relay forwards blocks unchanged, so playing there would need
  fragmentation, which was not tried.
- **Cost:** that of the smaller datagrams.
- **Tests:** `viewer_plays_behind_a_path_mtu_of_1_128`, `viewer_behind_a_smaller_path_mtu_plays_or_names_the_cause`,
  `viewer_names_a_falling_path_mtu_until_full_blocks_arrive_again`.
