# The full-size run

Generated audience 50001 on 40,000 real processes: 230 hosts with 174 viewers each, and ten with one origin each. The hosts are
8-core virtual machines, joined by a tunnel that runs in user space on each of them. At `d4570e1` the origins collapsed, and
98.7 % of all chunks had no picture ([Origin overload](origin-overload.md)).

## Rehearsals

One origin, with its share of that audience.

| Scenario | Commit | Result on real processes |
|---|---|---|
| `origin-load`, 24 hosts | `6895bc7` | 0.889, against 0.914 in the simulator. No promise broken. The event loop used 40 % of a core, and 64 % at most. |
| `origin-load`, 24 hosts | `966af9a` | 0.928, against 0.933. No promise broken. The event loop used 32 % of a core, and 52 % at most. |
| `origin-outages`, 47 hosts: a pause of 6 s, and a restart | `9d7210d` | 99 % had a picture 2 to 3 s after each outage's end. |
| The same run: 4,000 more viewers within 2 s | `9d7210d` | No promise broken, and at most 0.1 % of the chunks skipped. The event loop was saturated for 1 s, and the first picture took 5.3 s at p95. |

The doubling has a cost that no gate counts. The newcomers' base bids evict the origin's enhancement subscriptions, so nearly
everyone plays the base layer alone for 4 to 6 s.

## Attempts

1. The first attempt started no process: the launch script had a wrong path.
2. The second, at `2cc465f`, scored 0.910 against the simulator's 0.966. One viewer broke promise 3, and 199 promise 4.
3. [The third](#the-third-run), at `d20312e`, scored 0.929.

In the second, no origin thread was saturated in any second, no origin dropped a datagram, and every viewer had a picture. The busiest event
loop used 80 % of a core, and the median 39 %. Nobody broke promise 3 at kick-off. The efficiency missed its target of 0.946:

| From second | 10 | 20 | 30 | 50 | 70 | 90 | 110 | 130 |
|---|---|---|---|---|---|---|---|---|
| Simulator | 0.708 | 0.917 | 0.973 | 0.972 | 0.975 | 0.982 | 0.984 | 0.986 |
| Real processes | 0.663 | 0.860 | 0.898 | 0.903 | 0.919 | 0.926 | 0.941 | 0.949 |

## Where the difference comes from

Packets were late beneath the emulator, and none was lost. The 99th percentile of lateness, as a median over the run, was 76 ms on
the best host, about 105 ms on a typical one, and 334 ms on the worst. The worst hosts' viewers played 3.5 to 4.0 layers, and
the others' 4.2. Peers take such delay for a queue in their links: 4.8 % of the true uplink was underestimated or unmeasured, and
they changed parents nine times as often as in the simulator in the steady period.

To find the source, the first 50 s without faults ran on 14 hosts with the same 174 viewers per host, once for each row.

| Variant | Efficiency | Median CPU share of a host | `lateness_p99_ms` |
|---|---|---|---|
| Simulator | 0.935 | | |
| Default tick of 8 ms | 0.932 | 0.60 | 20 |
| Half as many viewers | 0.927 | 0.39 | 10 |
| Tick of 16 ms | 0.931 | 0.53 | 20 |
| Tick of 24 ms | 0.833 | 0.48 | 32 |
| Tick of 32 ms | 0.405 | 0.37 | 43 |
| Two busy loops on each host | 0.929 | 0.81 | 28 |
| The same, with a tick of 14 ms | 0.928 | 0.75 | 26 |
| One host capped at 400 Mbit/s, which lost 1.2 % of all packets | 0.906 | 0.57 | 43 |
| For comparison, the full-size run | | 0.70 | 265 |

- **Wrong guess: the viewers' hosts lack CPU.** At a higher CPU share than in the full-size run, neither the lateness nor the loss
  of quality appeared. A longer tick therefore cannot close the gap, and the full-size run was not repeated with one.
- **A tick above 16 ms idles the uplink.** The pacer keeps 14 to 34 ms of data in the link, so a later wake-up finds it empty.
- **The cap is not the same fault,** since it drops packets and delays few. It does show that one congested host in 13 costs 0.026.
- **The tunnel costs more with more hosts.** CPU use outside the viewers was 1.7 cores per host with 14 hosts, and 2.4 with 240.

## The delay between hosts

UDP probes with kernel timestamps ran between all pairs of 60 hosts, beside 9,900 viewers of the same audience (first 50 s, no faults,
`17b6b34`). They share no code with the product. The delay is the excess over each pair's minimum.

| Tick | Efficiency | Delay at p50, p90, p99, p99.9, ms | A viewer's share of a core |
|---|---|---|---|
| 8 ms | 0.928 | 7, 17, 44, 107 | 1.9 % |
| 14 ms | 0.926 | 6, 16, 37, 94 | 1.5 % |

**The network between the hosts is the source.** Its delay is the sum of a queue at the sending host and one at the receiving host. Two
threads of the tunnel each took 65 % of a core, and the hypervisor withheld 10 to 29 % of the time of the hosts with the longest delays.
The origins' hosts had the shortest, so the guess that they were the late senders was wrong. The emulator hides only the first 10 to 15 ms.

Repairs are not the gap either: they are 5.9 % of the bytes in the full-size run, and 5.1 % in the simulator.

## The third run

Three approaches went into it, at `d20312e`. It scored 0.929, and 0.955 once steady, against 0.962 and 0.984 in the simulator. Eight viewers broke promise 3, and 507 promise 4.

| Approach | Effect in the run, against the second |
|---|---|
| The uplink estimator [filters delay by its lower envelope](delay-variation.md) | Underestimated and unmeasured uplink fell from 4.8 to 2.2 %. |
| A viewer [costs less CPU](cost-per-peer.md), which leaves more to the tunnel | The median host's CPU share fell from 0.70 to 0.58. |
| The emulator sends each bundle at once, so that the whole emulated delay covers the transit | None: the lateness rose. |

The efficiency rose from 0.910 to 0.929. The simulator's is 0.962, so it still misses its target by 0.013. Promise 4 broke for 507 viewers, and promise 3 for 8, all during or after
the collapse of the downlinks from 34 s on. The network was worse than in the second run, although the hosts had more idle time.
Hosts by their median `lateness_p99_ms`:

| Hosts | Lateness, ms | Mean layers in the last 20 s | Viewers per host that dip two layers in over 5 % of those chunks |
|---|---|---|---|
| 57 | 44 to 96 | 4.26 | 0.9 |
| 115 | 96 to 152 | 4.23 | 1.6 |
| 35 | 153 to 206 | 4.17 | 2.2 |
| 15 | 207 to 257 | 4.05 | 9.3 |
| 8 | 272 to 787 | 3.86 | 18.4 |

On 24 hosts, the same emulator's lateness was 13 ms. The tunnel has one thread for all peers, so its cost probably grows with the number of
datagrams and of hosts; a bundle that leaves at once holds fewer packets. That was not measured.

## Open

- Count the real datagrams, and compare both ways of bundling on 60 hosts or more. A rehearsal on 24 cannot show this.
- Test each host's network under load before a run, and leave out the slowest: a tenth of the hosts had half of the dips.
- Episodes at a receiver still cost layers, and steady parent changes are ten times the simulator's.
