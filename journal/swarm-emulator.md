# The swarm's link emulator

All figures are from real processes on one 32-core virtual machine (AMD EPYC), which other jobs kept
80 to 100 % busy throughout. CPU time per process is therefore with cold caches.

## Problem

Thousands of processes each need a capped, delayed link, without root. The cost per process decides how
many viewers fit a host, and the emulator must not distort packet timing, from which the peers measure
their links. Between hosts, real transit time varies and clocks differ by more than a link's delay.

## Where to emulate

These were weighed, not built:

| Option | Why not |
|---|---|
| Kernel `tc` and a namespace per peer | Needs root, and is another model than the simulator's. |
| One relay process per host | Two real datagrams per packet. At the 5.9 µs that a loopback send and receive cost in an earlier benchmark, and 500 packets/s, that is 0.6 % of a core per viewer, computed. |
| In each process, with a timer per packet | About 1,000 wake-ups a second at 4.5 Mbit/s in and out, computed. |
| In each process, replaying each tick in virtual time | It would hide real scheduling from the peer, which is what a swarm is there to show. |

The choice: the sender transmits a packet as soon as it has left the uplink's queue, long before it is
due, with its arrival time. The emulated delay is then slack that absorbs the tick, scheduling and real
transit, and packets to one destination can share a datagram. The downlink's fixed delay is moved in
front of its queue, which changes no arrival time and adds to the slack.

## Cost

A profile of 100 viewers in `matchday` at a 4 ms tick had 20 % of its samples in the context switch, and
about 10 % in `malloc` and `free`; SHA-256 had 4 % and AES-GCM about 4 %. So wake-ups, not bytes, are the cost.

`smoke`, 200 viewers, three rounds of all four variants:

| Variant | % of a core per process | `quality_efficiency` |
|---|---|---|
| Wake every 4 ms; one allocation per packet | 1.99, 2.03, 2.04 | 0.978, 0.977, 0.976 |
| 4 ms, skipping ticks with nothing due; one allocation per batch | 1.85, 1.89, 1.91 | 0.980, 0.982, 0.982 |
| The same at 8 ms | 1.41, 1.44, 1.45 | 0.978, 0.978, 0.979 |
| The same at 12 ms | 1.18, 1.23, 1.22 | 0.980, 0.981, 0.978 |

Wrong guess: skipping empty ticks and allocating less were expected to save about a third. Together they
saved 7 %, and they were not measured apart. The tick is the lever. The default is 8 ms: at 12 ms, lateness
at p99 was 17 to 24 ms, around the 20 ms at which a host counts as the limit. Figures from a swarm must
name the tick, since a real node's is 4 ms.

One origin that served 190 non-relaying viewers sent 4.18 GB in 40 s on 0.26 of a core.

## Clocks

The first design put the remaining delay in each datagram. Real jitter would then have entered the
emulated timing, and could have reordered packets. Instead a datagram carries the sender's clock, and each
host keeps, per remote host and in shared memory, the offset of the fastest datagram seen, relaxed by 200 ppm
for drift. Two network namespaces whose clocks were 123,456 s apart, joined at an MTU of 1,500, scored
0.991 on `smoke` with 60 viewers. Four runners on loopback scored 0.993 on `matchday` with 480.

Loss beneath the emulator is counted from gaps in per-pair sequence numbers, not from the socket's drop
counter, so that loss on the real network shows too.

## Agreement with the simulator

`quality_efficiency` at 170 viewers and commit 39d2494, one seed each:

| Scenario | Swarm | Simulator |
|---|---|---|
| `relay-loss` | 0.807 | 0.778 |
| `home-networks` | 0.977 | 0.975 |
| `partition` | 0.974 | 0.976 |

## Overload

- `matchday` with 500 viewers scored 0.883 while compilers starved it (lateness 148 ms at p99), and 0.989
  with priority over them (4 ms). `nice` on the compilers did nothing: with the kernel's autogroups, each
  login session gets an equal share, however many processes it has.
- 2,000 viewers at a 12 ms tick, on the busy machine, collapsed after about 17 s and scored 0.08, which the
  run reported as host-limited. It also showed a fault of the runner: starting a process waits until the
  child is scheduled, so one thread fell 11 s behind the joins and read no output meanwhile. Processes now
  start on 16 threads, and viewers run five nice levels below the runner and the origins.
- The second such run kept up with the joins within 1 s and scored 0.65, with 12 cores taken by other jobs.
  Chunks were recorded as late even in seconds when no packet was over 110 ms late, which pointed at the
  runner's two reading threads.
- With eight reading threads, and about 9 cores taken by other jobs, the first 54 s scored 0.994 on 20 cores
  (1.06 % of a core per process), with no late chunk. Lateness at p99 was 32 ms, so the run still counts as
  host-limited. The load differed between these three runs, so they do not isolate each change.

## Sending ahead

The tick of 8 ms woke a peer 155 times a second, and also delayed its pacer, which a real node does not. The tick is now the node's
read interval of 20 ms, and the node wakes for its pacer by itself. The emulated uplink's queue would still have needed a wake-up for
each departure. At a constant rate no later packet changes a departure time, so each flush also sends the packets of the next tick.
They count toward the queue's limit until they depart. A link with a trace or with cross traffic is not run ahead: its queue
would look empty, and lose the rest of a delivery opportunity or its position before the other flow. Bundles no longer wait for more
packets, which leaves the whole emulated delay to absorb real transit.

Lateness now excludes the wait for the tick, and a host counts as the limit from 12 ms instead of 20.

With 80 viewers of audience 50001, side by side on a busy machine, one run each. The new rows include the cheaper service thread.

| Variant | % of a core per process | Wake-ups a second |
|---|---|---|
| Before, tick of 8 ms | 2.13 | 155 |
| **Tick of 20 ms** | 1.63 | 98 |
| 25 ms | 1.59 | 95 |
| 34 ms | 1.49 | 86 |

The first 45 s of `origin-load` on a 32-core virtual machine that ran nothing else, with all of
[the second pass](cost-per-peer.md#second-pass-from-141-to-092-). The simulator gives 0.904 to 0.913.

| Viewers | `quality_efficiency` at `332d1ff` | Now | CPU at p95, now | Wait for the hypervisor, core-seconds, before and now |
|---|---|---|---|---|
| 1,500 | 0.146 | 0.828 | 82 % | 796, 466 |
| 2,000 | 0.137 | 0.907 | 76 % | 429, 5 |
| 2,500 | 0.365 | 0.905 | 87 % | 1, 1 |
| 3,500 | 0.083 | 0.18, 0.22, 0.24 | 96 % | 275, 138 to 247 |

Only the runs with little waiting show the host's capacity. At 2,500 the lateness was 14 ms, just above the limit.
