# No picture and no true cause behind a path MTU of 1,240

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** the viewer stayed `joining`, or reported `no_capacity` if the MTU fell during playback.
- **Cause:** blocks have a fixed size and are not fragmented, while control packets pass.
- **Fix:** [smaller datagrams](bug-small-path-mtu-blocks-browser.md) pass an MTU of 1,128 over IPv4 and 1,148 over IPv6, and
  [`no_capacity` needs a refusal](bug-false-no-capacity.md). Open below those sizes: a new viewer stays `joining`. A relay
  forwards blocks unchanged, so playing there would need fragmentation, which was not tried.
- **Cost:** that of the smaller datagrams.
- **Tests:** `viewer_plays_behind_a_path_mtu_of_1_128`, and for the open part
  `viewer_behind_a_smaller_path_mtu_plays_or_names_the_cause`.
