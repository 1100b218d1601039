# Real links in the simulator and the swarm

## Problem
The estimators had only met the token bucket that they assume. Behind recorded LTE links, a real viewer played 0.50 to
0.98 of the rate that fits, and no scenario could show it.

## Design
All of it is in `Link`, which both runners use. Without the new keys, a run's records are the same byte for byte.

- **A trace is a source of tokens.** Setting the rate each second would have needed no change to the swarm, but loses
  the gaps and bursts that mislead the estimators. The driver still emits each second's mean, for the timeline.
- **Generated traces have a name, not a file.** A pair is about 2 MB of text, and a generated scenario has no directory.
  `generated:SEED` is drawn when it is loaded.
- **Cross traffic is real packets in the queue,** under CUBIC. Halving the rate would not fill the queue, which is what
  hurts. The flow runs when the link is served, so it needs no timer. It ignores the link's random loss: at 0.5 %, it
  would not take the half of a fast link that the timeline gives it.
- **Burst loss** is a Markov chain of two states. A held packet does not delay those behind it, unlike jitter.

## Generated against recorded traces
The recorded ones are both directions of four LTE traces that are distributed with Mahimahi, from Winstein, Sivaraman and
Balakrishnan (NSDI 2013) and from 2016. The generated ones are both directions of seeds 1 to 6. The generator's ranges were
chosen once, from the recorded column.

| Range over the traces | Recorded | Generated |
|---|---|---|
| Mean, Mbit/s | 1.9 to 18.5 | 2.3 to 13.9 |
| Deviation of the logarithm of each second's rate | 0.68 to 1.04 | 0.57 to 1.17 |
| Its correlation after 1 s | 0.50 to 0.91 | 0.39 to 0.85 |
| Gaps over 20 ms, per minute | 57 to 496 | 145 to 814 |
| Over 100 ms | 2.4 to 43 | 5.7 to 50 |
| Over 1 s | 0 to 4 | 0 to 1.8 |
| Longest gap, s | 0.5 to 4.1 | 0.8 to 2.5 |
| Packets in a millisecond that has any | 1.4 to 4.9 | 1.4 to 3.0 |

The recorded UMTS trace, with gaps of up to 5.8 s, is outside these ranges.

## What breaks
Simulator, with the protocol untouched. `tollbridge evaluate --first-seed 7001 --count 5 --viewers 1000`:

| Options | Efficiency, mean / worst | Violators of promise 3 / 4 | Switches a minute |
|---|---|---|---|
| None | 0.955 / 0.908 | 0 / 0 | 1.8 |
| `--real-links` | 0.893 / 0.795 | 53 / 4, in all five runs | 3.8 |
| `--read-interval-ms 16 --timestamp-noise-ms 1` | 0.954 / 0.906 | 0 / 0 | 1.8 |
| `--read-interval-ms 16 --timestamp-noise-ms 5` | 0.951 / 0.901 | 0 / 0 | 1.9 |
| `--read-interval-ms 16 --no-timestamps` | 0.949 / 0.897 | 0 / 0 | 2.6 |

Noise costs no seed more than 0.008. Without timestamps, one loses 0.012. A relay's timeouts make it read more often than
every 16 ms.

Each part of `--real-links` alone, on the same seeds at 400 viewers:

| Part | Efficiency, mean / worst | Violators of promise 3 / 4 |
|---|---|---|
| None | 0.945 / 0.916 | 0 / 0 |
| Traces, with their buffers | 0.891 / 0.777 | 1 / 0 |
| Cross traffic | 0.932 / 0.898 | 40 / 0 |
| Fixed buffers on cable and DSL | 0.944 / 0.914 | 0 / 3 |
| Reordering | 0.943 / 0.913 | 0 / 0 |
| Burst loss | 0.945 / 0.910 | 0 / 0 |

- **Traces cost the efficiency,** 0.13 to 0.14 on the two audiences with scarce uplink and at most 0.01 on the others. Their
  uplinks also raise the fair rate of those two by 30 %, so the loss is relative to a higher bar.
- **Cross traffic breaks promise 3,** mostly on DSL, even behind the standard queues of at most 600 ms.
- **Deep buffers break promise 4,** on DSL only.

A bulk flow can fill a cellular buffer of 1,000 kB to more than the playout delay, which no protocol survives. The longest
gap with `--real-links` was 20 s. How many of the 53 violators are of that kind was not examined.

With `scenarios/real-links.toml --viewers 40`, a swarm on a busy host scored 0.967 and the simulator 0.974, one run each.
