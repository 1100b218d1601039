# A few dozen addresses hold all WebRTC connections

Listed as a limit at 5b53e60, and shown in a test by a developer, which is a model.

- **Symptom:** Idle connections without a token filled the table, and no further browser could join.
- **Cause:** Each address got a fifth of the free connections, and kept them.
- **Fix:** In a full table, an address with fewer than four connections replaces one of the address with the most.
- **Cost:** At a full origin, a browser behind a large NAT can lose its connection to a new one.
- **Test:** `idle_connections_of_a_few_addresses_leave_room_for_a_new_client`.
