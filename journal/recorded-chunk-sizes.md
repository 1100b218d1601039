# Real video in scenarios

## Problem
Every figure used constant-rate bytes and fixed layer rates, while a broadcast has encoded video and adaptive rates.
Nobody knew what either costs. All figures below are from the simulator, on generated audiences of 400 viewers.

## Replay
`record-sizes` stores the bytes of each layer of each chunk, and a scenario scales them to its own layer rates. Peers see
the nominal rates, as in a broadcast. `run.json` gets the mean published rates, so the reference scorer needs no change.

Scoring each chunk at its own size was not built: the fair layer would change with every keyframe.

The material is the generated clip of `benches/video/`, with a still picture. No real match was recorded. The largest
payload in any recording was 3.5 times its nominal size, and 2.4 in the shipped ones.

## What real sizes cost
The guess was that bursts would break gates. They do not: skips even fall, from 28 to 3 per million chunks. The loss
is the rate that the encoder leaves unused. A relay reserves the nominal rate, so where uplink is scarce, efficiency
falls by the same share.

| Seeds 301 to 320 | Enhancement layers use | Efficiency, mean / worst | Played kbit/s | Broken runs |
|---|---|---|---|---|
| Constant rates | 100 % | 0.942 / 0.910 | 2,891 | 0 |
| First encoder, a feed that is 18 % still | 87 to 90 % | 0.868 / 0.826 | 2,609 | 0 |
| Present encoder, the shipped recordings | 95 to 97 % | 0.917 / 0.889 | 2,796 | 0 |

The encoder aimed at 97 % of a window and reached 94 %, because it repaid every excess and never made up a shortfall.

| Change to the enhancement layers | Mean on the clip | Result |
|---|---|---|
| Aim each window at 101 %, peaks at 110 % | 97 % | Over 100 % on 8 s of noise. |
| A credit of up to 8 % of a window, mean aimed at 100 % | 99 % | 100.6 % on the same: the first second's excess is never counted. |
| The same at 98.5 %, counting from the first chunk | 98 % | The first keyframe's debt makes the encoder discard frames. |
| **The credit from the second window on, mean aimed at 97.5 %** | 97 % | Within every limit. |

Alone, on one feed with keyframes every second and on seeds 401 to 412, the chosen change raises efficiency from 0.884 to 0.908
and the played rate from 2,484 to 2,550 kbit/s. One run broke promise 4 before it, and none after.

About 0.025 remains. The base layer uses 86 to 91 %, because it may never exceed its rate in any second. To recover
the rest, relays would have to admit by measured rates, and give uplink back when the picture starts to move.

## Rate adaptation
Efficiency cannot compare two layouts, since the fair layer depends on the layout. The played rate can.

| Played kbit/s; broken runs | Pinned | First controller | Present controller |
|---|---|---|---|
| Generated, constant rates | 2,889; 0 | 2,872; 0 | equal to pinned |
| Generated, recorded sizes | 2,609; 0 | 2,598; 2 | equal to pinned |
| `rate-mismatch`, constant rates, seeds 301 to 308 | 2,434; 0 | | 2,668; 0 |
| `rate-mismatch`, recorded sizes | 2,442; 0 | | 2,628; 0 |

The first controller was worse than none. It assumed that under scarce uplink everyone plays the highest layer below the
common rate, so it moved a layer there. But viewers on different layers already use that uplink. The change gained nothing,
raised layer switches from 1.3 to 2.2 a minute, and broke promise 4 in two steady periods.

The present controller fits the layers to the downlinks alone, and the uplink only bounds the predicted gain. It changed
nothing in any of the 40 generated runs, and gains 8 to 10 % over a whole run where downlinks lie just below the layers.
Adaptation stays the default.

## Left open
In a still picture, the encoder sometimes discards an enhancement layer until the next keyframe, before and after this change.
[A later fix](bugs/still-picture-drops-layer.md) encodes such a frame again.
