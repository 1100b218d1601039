# Varying delay costs layers

Found by a tester (a model), on real processes at 5b53e60. Figures are from the simulator. P3 and P4 count violators.

- **Symptom:** With 100 to 400 ms of added delay for about 1 s in every 3 s, nearly every viewer broke promise 4, at an efficiency of 0.3.
- **Causes:** The tolerance of episodes ended after 700 ms, and each false overload cleared the history that enables it. The uplink
  filter believed single samples. A peer with two late answers dropped its control packets. A lost push was requested at an age of over 2 s.
- **Fix:** [Plateaus](../docs/link-measurement.md#episodes-of-delay). The tolerance also applies before control packets are dropped.
- **Result:** On 24 new seeds, efficiency 0.32 to 0.92 and P4 382 to 1, against ef10c69. That includes other changes of the core.
- **Tests:** `varying_delay_costs_under_5_percent_of_the_steady_rate`, `recurring_plateaus_are_no_own_queue_until_their_history_expires`.

| Step, on `long-delay-episodes` | Efficiency | P4 per run of 16 viewers |
|---|---|---|
| None | 0.29 | 15.8 |
| The own queue is at most the busy period | 0.58 | 11.3 |
| Single samples count as a burst's offset | 0.70 | 8.6 |
| An envelope of 2 s in the uplink | 0.78 | 6.6 |
| Control packets keep leaving | 0.87 | 0.3 |

Requests on a sequence gap later took P4 from 7 to 1 in 48 runs, which is near the noise.

## What failed

| Attempt | Result |
|---|---|
| The busy period wherever stalls recur | `cellular-links`, six seeds: P3 18 to 63, and 13 times the skips. A fading link stalls too. |
| An idle threshold without jitter | It hid real queues on 4G links: P4 1 to 7 with short episodes. |
| The 2 s envelope wherever stalls recur | About 0.02 of efficiency with short episodes and scarce uplink. |
| Three equal minima as a plateau | On for 19 % of the time on `cellular-links`. |
| Plateaus despite a failed trial | Two viewers on one link took each other's bursts for plateaus, and skipped. |
| Yielding at 300 ms under a cap | P4 0 to 8 in eight runs. |
| Longer timeouts, a tolerance of 900 ms, other overdue ages, less admission | No gain beyond the noise, or a loss. |

## Open

- About one run in ten has a violator. In most traced cases, a segment was lost at a lag near 2 s, and a request took up to 1 s.
- A collapse to 400 kbit/s during episodes still breaks promise 3, and **more often**, probably since viewers now have all layers in flight:
  3.5 to 4 violators per run on an intermediate version, against 2.4. Detection took about 0.6 s from the last base segment. The release
  then needs a round trip of up to 1.6 s, and the base segment 1.5 + 0.16 s in the full queue. Clearing the history at an overload
  gave 2.2 against 3.2 violators, and three times the P4 without a collapse.
