# Cost per peer

## Problem
Viewers run on home machines, and the testbed puts 2,000 of them on 32 cores. The targets: a viewer
that receives and relays 4.5 Mbit/s uses 1.5 % of a core and 16 MiB; a relay fills 50 Mbit/s on 6 %; an
origin sends 1 Gbit/s on half a core, and admits 1,000 joins a second while it streams.

## Method
`cargo bench -p tollbridge --bench cost_per_peer` runs release processes on loopback with the synthetic
source: 30 s of warm-up, then 20 s measured. CPU is user and kernel time of all threads, from
`schedstat`. On loopback a send includes the kernel's receive path and no driver. In the viewer case,
a player reads `/chunks` in base64. "Without offload" is the same run in a network namespace after
`ip link set lo up gso_max_segs 1`, so the kernel splits each batch and every datagram is read alone.

The host was a shared 32-core AMD EPYC virtual machine. The benchmark prints the time spent waiting for
a core, which matters twice: a starved node is throttled, and it also looks cheaper, because waiting
batches its work. At a load average above 100 the tick variants below were indistinguishable. Only runs
that waited under 15 % of the time are quoted, except where overload is the subject.

## Results (measured, three runs each)
| Case | Mbit/s in / out | CPU, % of a core | Without offload | Peak resident MiB |
|---|---|---|---|---|
| Viewer that relays | 4.9 / 5.3 to 5.6 | 1.30, 1.32, 1.36 | 1.45, 1.50, 1.55 | 15.9 |
| Viewer that does not, no player | 4.9 / 0 | 0.66, 0.68, 0.68 | 0.78, 0.85, 0.80 | 15.4 |
| Relay | 4.9 / 52 to 53 | 2.43, 2.54, 2.61 | 3.41, 3.71, 3.50 | 15.6 to 16.4 |
| Origin, 205 children | 5.1 / 998 | 28.5, 30.8, 30.6 | | 16.2 to 16.7 |
| Origin, 50 children and 1,000 joins a second | 8.4 / 630 | 47.3, 52.6, 51.4 | | 15.3 |

In the last case all 20,000 joins were admitted in each run (p50 38 ms, p99 at most 75 ms), and no
child skipped. These runs bounded a send run by 128 datagrams; see below for the bound by time.

Of a viewer's 15.9 MiB, 4.8 are its own; the rest is code that all viewers on a host share. The build
without the encoder's libraries peaks at 11.1 MiB (one run). 2,000 viewers were not run here: at 1.3 %
each they would need 26 cores and 10 GiB (computed).

## Roofline (computed)
Unit costs are from earlier microbenchmarks on this processor type, with warm caches: AES-GCM 0.28 µs a
datagram each way, SHA-256 0.86 µs, an Ed25519 verification 57 µs, a send 1.9 µs a datagram in batches
of six, and a receive 0.9 µs.

| Work per second | Viewer: 510 datagrams each way | Origin: 104,000 datagrams out |
|---|---|---|
| Cipher | 0.29 ms | 29 ms |
| Hashes and five signatures | 0.72 ms | 0.7 ms |
| Kernel | 1.43 ms | 198 ms |
| **Limit** | **0.24 % of a core** | **23 %** |
| Measured | 1.3 % | 30 % |

The origin is within a third of its limit, and `perf` puts 73 % of its time in the kernel. Its batches
are one segment long; longer ones would need a child's stripes to be sent together, which is what
staggering them avoids.

The viewer is five times above its limit, and the difference is wake-ups. In its first profile the
context switch was the largest entry at 22 %, and SHA-256 was 2.4 %. The table below gives about 55 µs
for each wake-up, with the cold caches that follow it, so 100 a second cost 0.55 %.

## Wake-ups (measured, three runs of the four variants side by side)
Kernel receive timestamps let the loop read late without distorting the estimators.

| Policy | Wake-ups a second | Viewer CPU % |
|---|---|---|
| Wake for every datagram and timer | 162 | 1.68, 1.71, 1.73 |
| After a datagram, sleep one 4 ms tick | 218 | 1.82, 1.81, 1.96 |
| For 50 ms after a datagram, read every 10 ms | 129 | 1.35, 1.40, 1.40 |
| **The same every 16 ms** | 98 | 1.18, 1.23, 1.26 |

The second row was the first design, and a wrong guess: it is worse than no batching. A segment arrives
as one burst about every 12 ms, so the tick after it usually found nothing and doubled the wake-ups. A
tick pays only when it is longer than the gap between bursts. On a slow link, where datagrams arrive
one by one, the first row would be worse than loopback shows; that was not measured.

The price of 16 ms is 8 ms of mean delay a hop (computed), out of 3 s. The simulator does not model it.
Timers keep a 4 ms tick of their own, because the pacer leaves only 14 ms of queue in the uplink.

## Other choices
- **HTTP runs on a second thread.** It took 7 % of a viewer's CPU time in the first profile. In return
  no reader can delay relaying, and the loop is a plain `ppoll` with no runtime for an embedder to adopt.
- **Played chunks are kept for 2.2 s, and for 4.6 s at the start.** Keeping 10 s at the start set the
  heap's high-water mark: anonymous memory fell from 6.9 to 5.0 MiB without it.
- **A send run ends after 0.5 ms.** Its datagrams share one send time, so a thread that is descheduled
  in the middle reports false queueing delay. A count of datagrams does not bound that error; time does.
  The gain is unproven: three alternating overload runs of each varied more with the host than with it.
  Side by side at 1 Gbit/s, the clock reads cost an origin 0.5 to 0.7 points (32.1 to 33.4 % against 31.7
  to 32.9 %).

## What fails: an origin without enough CPU
The `overload` case offers 1,000 joins a second on top of 1 Gbit/s, which needs about 80 % of a core.
Each join costs a handshake and then fetches the base layer's backlog from the origin, since no viewer
relays. No run of it had a free core. Waiting 10 % of the time, the origin admitted every join, but its
uplink estimate once fell from 7 Gbit/s to 124 Mbit/s and it shed its children for a few seconds. Waiting
34 to 71 % of the time, it sent only 44 to 878 Mbit/s, and in most runs its children skipped base chunks.
Admission looks at the uplink, not at the CPU, and handshakes are served before media. An origin
therefore needs a core of its own.

## Second pass: from 1.41 to 0.92 %
The target was 0.7 % of a core, and 3,500 viewers of a swarm on 32 cores. Both are missed.

On an otherwise idle 32-core virtual machine, in turn, a viewer that relays took 1.40, 1.41 and 1.44 % at `332d1ff`, and 0.91,
0.92 and 0.96 % with all changes below. Its wake-ups fell from 149 to 71 a second.

### Each change alone
Broadcasts of 24 viewers ran side by side, one for each variant, on a machine with a load of 14 to 33. Only figures in one row
compare. Two copies of one variant differed by up to 6 %, so smaller gains are uncertain.

| Change | Without, % of a core | With | Kept |
|---|---|---|---|
| One read interval of 16 ms for datagrams and timers | 2.05 | 1.57 | |
| The same at 25, 34 and 50 ms | 2.05 | 1.43, 1.33, 1.27 | At 20 ms |
| Padding after block 0 (the loop's thread) | 1.75, 1.66 | 1.61, 1.51 | Yes |
| Vector base64, and no blocking thread without a quota (the service threads) | 0.19, 0.19 | 0.13, 0.13 | Yes |
| Commands wait for the next read | 1.23, 1.30 | 1.24, 1.19 | Yes |
| Fat LTO and one codegen unit | 1.60, 1.69 | 1.55, 1.59 | Yes; the build takes 150 s instead of 45 |
| The same with `opt-level = "s"` | 1.60, 1.69 | 1.78, 1.77 | No |
| The heap on huge pages | 1.28, 1.31 | 1.31 | No |
| mimalloc, preloaded | 1.28, 1.31; in a swarm 1.57 | 1.24; 1.55 | No: 2 MiB more |

The loop's time fitted 0.66 % plus 97 µs for each wake-up. The rest of the profile is flat, because all code is cold at
each wake-up: kernel 41 %, protocol 20 %, `malloc` 6 %, cipher 5 %, signatures 5 %, hashes 3 %, and no function above 4 %.

Block 0 was up to 12 bytes shorter than the next, which ended a batch, so each segment took two `sendmsg` calls. The padding
adds at most 0.16 % to the bytes. In the simulator it changed the efficiency by −0.0010 ± 0.0008, on 14 audiences.

### What a longer sleep costs
Simulator, paired differences in `quality_efficiency` against the old policy: reads every 16 ms, and timers 4 ms apart.

| Read interval, ms | Least time to a wake-up for the pacer, ms | Generated audiences 301 to 316, 400 viewers | First 50 s of audience 50001, 1,000 viewers, 9 to 16 seeds |
|---|---|---|---|
| 16 | 4 | +0.001 ± 0.001 | −0.001 |
| 16 | 16 | −0.011 ± 0.004 | −0.001 |
| **20** | **4** | −0.001 ± 0.001 | |
| 20 | 10 | −0.002 ± 0.001 | |
| 25 | 4 | −0.002 ± 0.001 | −0.002 |
| 34 | 4 | | −0.004 |
| 34 | 16 | −0.014 ± 0.004 | −0.005 |
| 50 | 4 | | −0.008 |

In the four collapse scenarios and those audiences, with the pacer at 16 ms, an interval of 34 ms had six violators of promise 3 in 24 runs,
and one of 16 ms none. So the pacer and
the periodic tick keep their own wake-ups, and the interval stays at 20 ms. Even 50 ms would give only about 0.75 % (computed), for
0.008 of quality.

### Wrong guesses
- A pacer that waits 16 ms looked free, in a swarm and on audience 50001. Other audiences lose 0.011 on average.
- `malloc` had 10 % of a swarm's profile, but another allocator saved 2 %. It was probably only the first to touch cold memory.
- Smaller code was expected to help cold caches, and was 8 % slower.
- One simulation on huge pages took 17 s against 26. Two repeats reversed the order: it was the core, not the pages.
- `perf record -p` on 24 processes added about 60 % to their CPU time, and put 12 % in the context switch. Sampling all cores shows 3 %.
