# Origin overload

## Problem
Generated audience 50001 scored 0.91 in the simulator. On 40,000 real processes every origin's thread
saturated 3 s after kick-off and never recovered, and 98.7 % of all chunks had no picture. There were two
feedback loops.

1. **Control displaces media.** An iteration sent for 0.5 ms, but received 256 datagrams (emulator: 4,096) at any
   cost, and control packets had strict priority. Missing media caused requests, whose declines displaced more media.
2. **Handshakes displace everything.** An origin admitted 20,000 initiations a second, of any age, and a core
   computes about 3,300. Responses left after the initiator's timeout, so the demand never fell. A viewer without
   an origin sent 10.3 initiations a second.

This entry covers the event loop and the session layer. The relay's indexes and the viewers' backoff are separate changes.

## Method
All figures are from real processes on an otherwise idle 32-core AMD EPYC virtual machine, one run each unless a
range is given. A variant is the named commit with the other mechanisms edited out.

- **Loop 1:** `tollbridge swarm scenarios/origin-join-burst.toml`, 2,200 viewers on one origin.
- **Loop 2:** a swarm of 700 viewers and four origins, which all stop for 6 s. A script holds each origin to 5.8 %
  of a core, over all its threads, with SIGSTOP and SIGCONT.
- **Rush:** `cargo bench -p tollbridge --bench cost_per_peer -- rush`, one origin and 4,000 viewers on loopback.

## Order and budget: each mechanism alone
At `82696c0`, which still has the relay's scans and the viewers' old retries.

| Mechanism | Loop 1: skips at 10, 15, 20, 25 s, % | Loop 2: played 0 to 3 s, 3 to 6 s and 22 to 27 s after the outage, % |
|---|---|---|
| None | 22, 1, 21, 1; base layer only | 0, 0, 0 |
| Inbox: feed first, sessions round-robin, stale initiations dropped | 0, 0, 0, 0; up to four layers | 68, 100, 100 |
| Sending gets twice the input's time, and control one packet in four | 0, 0, 0, 0; up to four layers, but one or two at 25 s | not run |
| Token bucket of 2,500 handshakes a second | not run | 0, 0, 0 |
| Key exchanges on workers, unbounded | not run | 0, 0, 0 |
| All | 0, 0, 0, 0 | 84, 100, 100; one dip to 79 after 6 s |
| All, with the relay's indexes and the backoff (`5f4099e`) | 0, 0, 0, 0 in two runs; 82 and 84 % have four or five layers at 25 s | 71, 100, 100 |

A third loop 1 run of everything (`c7b2b12`) had no skips either, but mostly one or two layers. Its cores waited
for the hypervisor 540 s in total.

**A fixed rate does not protect a slow origin.** The first prototype's token bucket worked because its rate was
set for the CPU limit. A node does not know that limit, and at 5.8 % of a core 2,500 a second is 14 times too
many. Workers alone only move the cost. What works follows the actual speed: the age of an initiation, of the
oldest pending job, and of a session's turn. The rate remains as a ceiling, and to space the retry times.

## An origin at a quarter of the speed
Simulator: `scenarios/origin-outages.toml` with `cpu_factor = 0.25`, so that the loop is saturated for half of the run. Each cell
is the share of chunks without a picture, in %, for the first half of the audience: in the 10 s after the pause,
in the 10 s after the restart, and from the doubling on.

The remaining mechanisms, each removed alone at `332d1ff`, with `--viewers 800` on four seeds:

| Removed | Pause | Restart | Doubling | Datagrams to the origin, thousands |
|---|---|---|---|---|
| Nothing | 3.6 | 4.9 | 11.6 | 284 |
| The expiry of queued replies; the viewers' limit on dials | 3.6 | 4.9 | 11.6 | 284 |
| Retry times | 7.4 | 2.7 | 13.8 | 290 |
| The publisher's cookie | 1.5 | 4.1 | 14.0 | 307 |
| The probe before a dial | 0.0 | 0.0 | 10.0 | 244 |
| The limit on queries | 1.1 | 2.5 | 18.0 | 299 |
| The request backoff | 2.1 | 0.7 | 7.8 | 302 |
| Paced declines | 3.1 | 0.3 | 12.7 | 279 |
| All of them | 1.3 | 0.4 | 7.0 | 294 |

**None of them gains more than the noise here,** and two never act. They bound what a flood or a long outage can cost, which
`crates/tollbridge-proto/tests/sessions/common/overload.rs` tests. The table exposed another cause instead.

**The socket, not the inbox, was shedding the load.** An iteration read 256 datagrams, and a saturated one lasts 12 ms. Beyond 21,000 a
second the kernel dropped the excess, the feed's share included. Every viewer then lacked segments and requested them, which kept the
socket full for 20 s. A swarm could not show this, because its emulator read 1,024 bundles at a time. With `--viewers 400` on six seeds:

| Datagrams per iteration | Pause | Restart | Doubling | The same three at `cpu_factor = 0.15` |
|---|---|---|---|---|
| 256 | 3.9 | 1.9 | 22.2 | 5.9, 3.8, 8.8 |
| **1,024** | 0.03 | 0.3 | 0 | 1.4, 1.1, 0.3 |
| 2,048 | 0.07 | 0.6 | 0 | 2.5, 1.8, 1.6 |
| 10,000 | 0.1 | 0 | 0 | 4.1, 2.9, 1.8 |
| 256, and a buffer of its own for the feed | 0.1 | 0.1 | 0 | 1.1, 0.9, 0.5 |

A second socket for the feed gains no more than the longer read, and needs a shared port, on which a second origin could then start
without an error. It was not built.

## Threads
### Roofline (computed)
At 1 Gbit/s an origin sends 104,000 datagrams a second. Unit costs are from [Cost per peer](cost-per-peer.md); the
input rate is an estimate from the 15 Mbit/s that the rush measures.

| Work | Cost | % of a core | Can leave the loop |
|---|---|---|---|
| Kernel's send path | 1.9 µs a datagram | 20 | Yes |
| Cipher | 0.28 µs a datagram | 3 | Only with the session's counter |
| About 20,000 datagrams in | 1.2 µs each | 2.4 | In part |
| 2,000 key exchanges | 300 µs each (measured) | 60 | Yes |

One thread would need 85 % before any protocol work, so both large items must move. The loop's floor is then about 6 %.

### Measured, % of a core
The 4,000 viewers skipped no chunk in any row. Each joining viewer also fetches the base layer's backlog, since
nobody relays, so the origin sends up to 2.2 Gbit/s in the second phase.

| Variant | 1 Gbit/s: loop | With 2,000 joins a second: loop | Joins admitted within 3 s | Join p50, p99 |
|---|---|---|---|---|
| One thread | 48 | 99 | 59 % | 3 s, 3 s |
| Send threads only | 21 | 91 | 100 % | 91 ms, 1 s |
| Workers only | 46 | 99 | 100 % | 32 ms, 347 ms |
| **Both** (three runs) | 17 to 21 | 41 to 48 | 100 % | 31 ms, 58 to 68 ms |
| Both, on two cores | 18 | 39; the send thread 59, the worker 56 | 100 % | 44 ms, 107 ms |
| One core: no send thread, one worker | 51 | 74; the worker 25 | 45 % | 2 s, 3 s |

With both, each of two send threads took 13 to 15 % and then 32 to 36 %, and each of four workers 14 to 17 %. A run
before the send buffers were reused had the loop at 22 and 50 %. Before any change (`24ab026`), the benchmark did
not finish in 300 s. The generator runs at most 1,200 joins at once, and their wait for a turn counts, so it lengthens
the join times of the first and the last row.

The loop is three times above its floor. Its profile is flat: cipher 17 %, copies 11 %, one closure 7 %, and
nothing else in user space above 4 %. Sharding the sessions over several loops would divide that, but the uplink
estimator, the pacer and the allocator each need the whole uplink. It was not built.

## Other choices
- **Time.** Feed datagrams keep their kernel timestamps. `now` advances during sending only in rounds of 0.5 ms, and only for
  twice the time that the input took, so a descheduled viewer still reads before it sends again. A datagram that waits
  in the inbox arrives late for the estimators, which is true of the path.
- **Round-robin by session, not one FIFO.** In a FIFO the requests of starving viewers would delay the renewals of children
  that play.
- **A handshake is two jobs.** The response's payload names the session's slot, which depends on the key that the
  first half decrypts. One job would need the table on the workers.
- **Workers run at nice 5.** On one core the kernel's scheduler then gives the loop three quarters, as the last row shows.
- **The publisher proves itself with a static cookie.** Noise IK encrypts the initiator's key, so priority cannot wait for
  it. A cookie from an earlier session would not survive a restart of the publisher.
- **The response repeats the transmission's number.** Karn's rule would discard the first round-trip sample on every path
  longer than the first retransmission, 150 ms, which is where the default is most wrong. One byte makes every sample exact.
- **The first join does not probe.** A probe would add a round trip to every first picture, and a refusal carries the same answer.
- **Version probes are marked.** Each used to cost a healthy origin a failed and a successful read of an initiation.

## Wrong guesses
- The first test of loop 1 passed with each mechanism removed in turn. Its flood came in one batch per read, so the feed was
  never behind it, and its replies were too cheap to fill a slice. It now fails without the inbox, and without the control
  share. The storm test fails with all protections removed; it still plays without the budget, because the worker yields.
- New buffers for the send threads looked free. Clearing new pages was 9 % of the loop in a swarm, probably for them.
- The emulator scanned all pending bundles twice in each iteration. They now have a deadline index; the gain was not measured alone.

## Remaining limits
The feed shares one kernel socket with the viewers. A flood faster than the loop can read and discard still drops its datagrams.
[A million viewers](overload-retries.md#the-feeds-receive-buffer) later removed that limit.
