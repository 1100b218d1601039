# An origin's last base slot attracted no bid

Found by a developer, which is a model, on real processes: in three of five runs, viewers behind an upload reported `no_capacity` at an idle origin.

- **Cause:** A restarted origin with an uncertain estimate has a budget of exactly one base slot, 326.6 kbit/s, and advertised 326. No viewer bid.
  The origin saw no demand beyond its spare uplink either, so the estimate stayed uncertain.
- **Fix:** That slot is advertised rounded up. Four of four runs on real processes then passed.
- **Test:** `restarted_origin_grants_its_only_slot_to_a_viewer_behind_a_long_uplink_queue`.
