# Browsers saturate an origin's event loop

- **Found by** a developer (a model), in the simulator. All figures are simulated; no real browser audience was run.
- **Symptom:** In `browsers-on-a-saturated-origin`, 32 of 40 viewers broke promise 3, and the efficiency was 0.18.
- **Cause:** The origin granted by its uplink until it was overloaded. Media then had two thirds of the thread, signals waited 1 s, and
  handshakes were refused, so the browsers found no other supplier. Their padding and repeated dials sustained the overload.
- **Fix:** The driver reports its busy time. From a load of 0.35 an origin withholds enhancements from WebRTC sessions, from 0.5 most new
  base layers, and from 0.8 it sheds them. A viewer sends no query while two WebRTC dials are pending. A joining browser sends no padding
  to such an origin.
- **Result:** On seeds 1 to 18, the runs that break promise 3 fell from 18 to 6, and the mean violators from 34 to 6.
- **Cost:** A browser behind a symmetric NAT needs an open viewer as soon as its origin is half loaded.
- **Still open:** In four of those runs over 20 viewers break promise 3. In the one that was traced, the origin had granted six base
  children before its load showed them, and it never sheds those.
- **Tests:** `most_runs_with_a_saturated_origin_keep_promise_3`, `load_restricts_in_steps_and_only_with_enough_intensive_sessions`.
  `promise_3_holds_if_most_viewers_are_browsers` remains an expected failure.

| Attempt, on seeds 101 to 112 | Mean violators of promise 3 |
|---|---|
| None | 32 |
| The CPU limit sheds base children too | 34 |
| A fixed budget of 7 to 22 % of the uplink | 24 to 32 |
| Handshakes are accepted in an overload | 36 |
| Input has two thirds of the thread | 36 |
| No padding to an origin | 28 |
| No media to browsers | 19 |
| Both of the last two | 1 |
| Limits by the load, with the first relay of each stripe exempt | 7 to 17 |
| The same without the exemption | 2 |
| The same with fewer pings while joining | 4 |
| The same with the wait for pending dials | 0 |

Suspending the [older CPU limit](../origin-cpu-limit.md) while browsers cause the load raised the efficiency from about 0.6 to 0.8. It was
removed: in one run of 18, the base children's requests then kept the origin overloaded, and 94 % of all chunks were skipped.
