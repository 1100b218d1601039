# The origins' CPU in the simulator

## Problem
Generated audience 50001 scored 0.91 in the simulator. On 40,000 real processes at `d4570e1`, every origin's
thread saturated 3 s after kick-off, and 98.7 % of all chunks had no picture. An origin's work took no simulated
time, and a small swarm gives each origin a small audience, so no test could show it.

## Design
**Costs per operation, not measured time.** Timing the simulated origin itself would miss cryptography and system
calls, and would make the records depend on the host. The engine decodes each datagram for an origin, which the
simulated suite leaves in plain text, and charges a table of costs. A new scan in the protocol therefore goes
unseen until someone measures it: the benchmark of the cost per message guards that, not the simulator.

**The loop's order is part of the model.** Both collapses came from what the loop did first, so the model has the
node's stages, and runs the real `Inbox`, handshake budget and key exchange jobs.

**Work is done at once and paid afterwards.** A thread waits only when it owes over 2 ms of a full-size origin's
work. An origin with time to spare then adds no event and no delay, so the model is free in ordinary runs.

**Only origins pay.** A viewer uses about 1.5 % of a core. One that relays to hundreds is not modelled.

## What `--viewers` does
| Option | Result |
|---|---|
| Keep the CPU | Hides the overload: this was the problem. |
| Keep the CPU, and multiply the reported load | Shows a number above 100 %, but not whether the audience recovers. Not built. |
| Slow the whole origin | The feed, about 0.3 % of a core, would take 30 % at a hundredth of the audience (computed). Not built. |
| **Weigh the viewers' datagrams by the inverse of the factor** | Chosen. |

One origin with the classes of audience 50001, and joins over 11 s:

| Viewers | Event loop, median | Highest | Send threads | Workers |
|---|---|---|---|---|
| 4,000 | 18.3 % | 32.3 % | 21.5 % | 2.7 % |
| 400 | 18.7 % | 32.5 % | 20.9 % | 2.7 % |
| 100 | 19.1 % | 31.1 % | 20.4 % | 2.9 % |

Two first attempts distorted small runs. The run of datagrams that shares a send call ended with the iteration's
500 µs, which at 1/80 is one datagram, so every datagram paid a call, and an audience of 500 collapsed even on flat
costs. The run now continues across iterations. At 1/400 the socket held 25 datagrams, and dropped a fifth of the
viewers' at 80 % load. No datagram now takes more than 1/250 of the buffer.

## Does it predict the collapse of `d4570e1`?
Commit `665a5c3` has the model of that release's loop: one thread, 256 datagrams in, then 500 µs out. It was applied
to `d4570e1`, with the costs that were measured there: 5 µs per datagram in, 5 µs per send call and 2 µs per datagram
out, 335 µs per handshake, 0.088 µs per child for a new bid, and 1.7 µs per megabyte of backlog for any bids.

| Scenario | Real processes | Simulated, no CPU | Simulated |
|---|---|---|---|
| One origin, 2,200 viewers in 6 s | 49 to 85 % skips from 10 s | No skip after 6 s | All skip from 16 s, on the same seed. Of two other seeds, one collapses at 2 s and one survives at 98 % CPU. |
| One origin, 4,000 viewers in 11 s | 5 to 91 % skips from 10 s | | All skip from 18 s. With flat costs for bids, none. |
| 700 viewers, four origins at 5.8 % of a core, 6 s outage | Never recovers; recovers in 3 s without the limit | Recovers | Never recovers: 169 handshakes a second take all of the thread. |
| Audience 50001 | 98.7 % without picture at 40,000 | 0.91 | 99.99 % at `--viewers 1000`, from the first seconds |

The first loop sits on an edge, and the first guess missed it. With 0.8 µs per megabyte, the 4,000 viewers collapsed
but the 2,200 peaked at 82 % CPU. That figure divided the measured 554 µs per scan by the peak backlog of 200 MB in
place of the mean. The second divides a scan's 64 µs in a calm origin by its mean backlog of 15 MB, and weighs it by
0.4 scans per message. It was derived after the miss, so the match on 2,200 viewers is not a blind prediction. The
simulated collapse is also deeper and later than the real one. Small runs of that release collapse earlier, because
their origins found their uplink's rate at once, and the full-size one took 15 s.

The present protocol skips under 0.05 % in the first two scenarios, and every viewer of the third
has a picture 4 s after the outage.

`tollbridge-sim/tests/overload.rs` has a scenario of 120 viewers for each loop. `d4570e1` collapses on both even with flat
costs for bids, although before the rush and the outage. With twice the second one's CPU, it plays until the outage and never after.

## Today's costs
`cargo bench -p tollbridge --bench cost_per_peer -- rush`, one run on a shared AMD EPYC virtual machine at a load
average of 20 to 30 on 32 cores, under `perf record -e cpu-clock -g`. The samples were grouped by thread, system call
and symbol, and divided by rates that were computed from the bytes sent and received.

| Phase | Event loop | Both send threads | All workers |
|---|---|---|---|
| 982 Mbit/s to 4,000 viewers: about 100,000 datagrams out in 24,000 calls, and 17,000 in | 23.0 % | 33.7 % | 0 |
| With 2,000 joins a second, at 2,218 Mbit/s | 49.6 % | 71.7 % | 58.5 % |

A later run without `perf`, at commit `862bc74`, was 8 to 14 % lower in every column. The costs keep the higher values.

The split between a send call and its datagrams rests on the earlier 7 µs for a single datagram. The cost of a query
is the earlier measurement, and those of a tick and of a handshake on the loop are remainders. Loopback has no driver,
and its send includes the receiver's kernel path.

A swarm's origin also runs the link emulator on its loop. With 4,000 viewers on 24 hosts, that loop took 34 to 44 % when
calm and 50 to 64 % during the joins, twice the model's 18 and 32 %, while the datagram rates agreed within 25 % and the
workers within 1.5 points. With 150 viewers on one host, it took 20 % against 9 %, and `perf` put about half of it in
the emulator's copies, allocations and bundling.

## Cost to the simulator
Audience 50001 at 500 viewers for 40 s, on one thread, side by side, in CPU seconds: 23.9 and 25.9 before, 21.3 and
23.4 with the model, and 24.2 and 23.2 with `--unlimited-origin-cpu`, which writes the earlier records byte for byte.
The profile before was flat, with 6 % in its largest function and about 20 % in the engine, so no speed-up was tried.
