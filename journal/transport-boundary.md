# The transport boundary, and the end of `PeerCore`

All figures are from the simulator or from tests in memory.

## Problem

Socket addresses, UDP's header size and its handshake timers were spread over the core, and an introduction carried no
payload. Every role function took `PeerCore`, a context with eight public fields, and the endpoint tested each packet for a fault hook.

## Decisions

| Question | Choice | Rejected, without a trial |
|---|---|---|
| How does the core reach a transport? | It names a `Locator`, and the driver routes. | A trait object would put I/O into the state machine. |
| What is in a locator? | A transport's number and a socket address, in one more byte. | Free bytes would defeat the address policy. A fingerprint can travel as a signal. |
| How large is a signal? | At most 256 bytes, in one message. | Fragments: a WebRTC ticket has about 80 bytes. |
| What does a full send buffer cause? | The transmitter drops that connection's enhancement transfers. [Now they wait](browser-model.md#options). | Waiting would block the one upload queue for all children. |
| Where are faults injected? | In the `PacketBuffer` that the caller passes in. | A cargo feature would be on in the executable, which has the swarm. |

A false uplink budget cannot be made by rewriting packets, so `Peer::set_fixed_budget` remains.

`PeerCore` became `StreamState`, `Transmitter` and `Directory`. Three runs of 60 viewers kept byte-identical records. The
locator's commit did not, although its message says so: the simulated MAC depends on how its input is split into parts,
and so do the reset tokens. With the old split, the records were identical. The endpoint's split was not compared.

The first tests of the set-up time and of the send buffer were too weak. A second dial found the connection open, and the
receiver's own estimator noticed the buffer as a queue. They now count the repeated initiations, and report a buffer that delays nothing.

## Smaller blocks

Chromium fragments a message above 1,160 bytes. `0b41758` has datagrams of 1,100 bytes and blocks of 1,056, which is a multiple
of the simulator's payload scale of 32. Blocks of 1,052 simulate as 1,024.

| Blocks | Workload, paired with 1,184 | Quality |
|---|---|---|
| 1,052 | 16 generated audiences of 400 | −0.0055 ± 0.0010 |
| 1,052 | 2 × `matchday`, 4 × `slow-steady-downlinks` | 0.000, +0.001 |
| 1,052 | 160 schedules with minimum links | 5 fail, against 7 |
| 1,056 | 15 generated audiences of 400 | −0.0049 ± 0.0010 |

A segment then holds 67 kB, so a keyframe may not fit a base layer above 1,340 kbit/s.

**`5d3ecbc` returns to 1,184.** On each of three base commits, two or three tests failed, mostly by one seed, and the set changed
each time. The last trial included the [seven deletions](rule-ablation.md). The last three were the shortage, the slow viewer after an outage, and the publisher's recovery behind a queue of 20 ms.
That recovery takes up to 4.0 s with 1,184 and up to 4.7 s with smaller blocks, against a limit of 4 s. A likely cause is the pacer's
`delay_factor`, which needs a minute to recover from overflows. These tests need margin before a browser can get its packet size.
