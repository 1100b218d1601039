# Idle uplink at kick-off and behind NATs

All figures are from the simulator. P4 counts the violators of promise 4.

## The ramp at kick-off

A relay passed a layer on only after it had collected all of its stripes and a keyframe had come. A new layer therefore spread
one hop at a time, and uplink idled for 30 s.

| 2,000 viewers, first 40 s | Quality |
|---|---|
| None | 0.877 |
| **A relay passes each reserved stripe on at once** | 0.903 |
| Spare uplink predicts up to 31 children, one per two slots, alone | 0.889 |

`9d7210d` adopted both. The larger prediction moved more descendants after a relay's crash, so `c0ec981` returned to seven
children, one per four slots.

## Stripes that a relay does not play

A relay forwarded only what it played. In generated audience 20, viewers behind symmetric NATs left 167 Mbit/s idle, while the
open viewers that could reach them lacked layer 3. A relay with lasting spare uplink now tries one stripe that its neighbours lack.

| Prototype, audience 20 without faults, 500 viewers | P4 | Quality |
|---|---|---|
| None | 31 | 0.899 |
| Forwarding, at the stripe's usual value | 13 | 0.909 |
| **Forwarding, valued like a played stripe of the layer below** | 2 | 0.916 |
| One seed per NAT class at the origins | 48 | 0.880 |

The higher value is justified because the one slot that the stripe takes yields at least two. On the integrated core, that commitment
added 0.001 of quality, and took P4 from 3 to 0.

One seed per NAT class was the alternative. It helped an audience with surplus uplink behind symmetric NATs, from 0.832 to 0.933 against
forwarding's 0.912, but it hurt audience 20, and lowered generated audiences from 0.9423 to 0.9386. The forwarding timers are untuned.
