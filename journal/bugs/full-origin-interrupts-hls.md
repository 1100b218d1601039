# HLS viewers lose the picture at an origin without spare uplink

Listed as a limit at 5b53e60, and shown in tests by a developer (a model).

- **Symptom:** When demand exceeded the allowance, every rendition got 503 alike. When base children fill the uplink, the allowance is zero.
- **Cause:** All segments shared one queue, and HLS gets half of what the base children leave.
- **Fix:** A segment of the lowest rendition is admitted by the backlog of that rendition alone, so a player can switch down and keep its picture.
- **Open:** Base children still displace HLS. Segments are anonymous, so that a CDN can cache them, and an origin cannot tell a player from a
  newcomer or a flood. Holding their rate would let anybody take the uplink from base layers, each of which can feed a subtree.
- **Tests:** `demand_for_a_higher_rendition_leaves_the_lowest_its_segments`. `hls_player_keeps_the_lowest_rendition_while_base_children_join` is expected to fail.
