# An origin's connections on several cores

## Problem

The event loop read the socket and opened every WebRTC packet. At 1 Gbit/s on the data channel it was 60 % busy. At 4,000 joins a second it saturated,
and admitted a third of the channel's browsers. An origin held 32,768 connections, and its share of 1,000,000 viewers is 100,000.

A profile of the loop with 1,600 viewers on the channel (dev profile, 35 % of a core) had the protocol at about a third. The rest was the kernel's receive
path (6.5 points), DTLS (5.9), the transport's tables (6) and copies. So the limit for the loop was the protocol alone: about 17 % at 1 Gbit/s, whatever the carrier.

## Options

| Option | Result |
|---|---|
| One `SO_REUSEPORT` socket per shard | Not built. The kernel's hash is unknown to the loop and changes when a feed socket joins the group, a browser's second address lands on another shard, and the link emulator has one socket. |
| The loop reads and routes, and shards open | Built for sockets that only the loop can use, such as the emulator's. Reading would cost the loop 16 points at 1 Gbit/s on the channel. |
| **A receive thread routes to shards** | Chosen. One thread suffices: at 3 µs a packet it is faster than the loop. |
| Noise opening on the shards | Not built. Browsers' sessions are bound and need none, and all cryptography is 6 % of the loop's time with 43,000 sessions. |
| Pings on the shards | Not built. A ping renews a lease, feeds the link's estimates, and carries the advertisement that the introducer samples, so most of its cost would return as an event. Queries are 35 % of the loop, and need all sessions. |

A shard is the same value that a viewer runs on its loop. The loop keeps admission, since that needs the peer's handshake budget. A directory under one lock
maps addresses and ICE names to connections, so a connection stays on its shard when its address changes.

An earlier design rejected shards because a datagram would return after later ones, and the peer's clock cannot go back. The peer now takes the arrival time
beside the present, and uses it for the path's delay. The downlink's estimator needs one order, and keeps the present.

## What it gains alone

Real processes on loopback: `2ea1e5b`, against the same with only the shards. Three alternating runs, release build with thin LTO, the origin on 8 of 32 idle cores.
Loads are in percent of a core.

| Load | Loop before | Loop | Each shard | Receive thread | All threads, before and after | Joins admitted, before and after |
|---|---|---|---|---|---|---|
| 1 Gbit/s, RTP | 29 | 16 to 18 | 12 to 15 | 6 to 7 | 70, 74 to 81 | |
| 1 Gbit/s, channel | 58 to 62 | 18 to 19 | 24 to 29 | 16 to 17 | 119 to 124, 137 to 146 | |
| With 28,000 joins at 4,000 a second, RTP | 87 to 88 | 55 to 63 | 39 to 45 | 16 to 18 | | All, all |
| The same, channel | 94 to 96 | 52 to 55 | 61 to 65 | 35 to 36 | | 8,310 to 10,045, all |
| 1 Gbit/s, and 96,000 joins that stay | 96 to 97 | 78 to 79 | 56 to 61 | 32 to 34 | | 39,415 to 40,082, 91,469 to 96,000 |
| 96,000 sessions without media, one run | | 36 | 27 | 20 | | |

The loop takes 1.4 to 1.6 µs for each of 117,000 datagrams, all of its work included, so it is at the limit above, and not at 1 µs. What remains is the protocol's
upload queue and pacer, with a flat profile. A ping with its share of reports and queries takes 7.5 µs, mostly in cache misses. Huge pages for the heap gained 7 %.

With 100,000 sessions and 1 Gbit/s the loop is 72 to 83 % busy, which is where the throttle starts. Eight shards on 16 cores take 33 % each, and leave the loop as it is.
Only fewer sessions lower it further.

A native audience pays for the receive thread and gains little. In three noisy runs against `767cf0d`, with other changes in between, all threads took 44 to 59 % against 39 to 52,
and the loop 21 to 30 against 21 to 29.

## What failed

**Clients that did not report.** The first generator for 100,000 sessions answered no request for a report. After one hiccup, the origin took its uplink for silent,
asked every session for a report, and stayed silent: its 4,000 children skipped half of their chunks. With reports they skip none. Real viewers report, but many
sessions that only ping can still prolong a silence.

**One queue for all handshake jobs.** On two cores at twice their rate of joins, 19,335 of 38,400 clients had a session, while the memory showed that nearly all had a connection.
Up to 1,024 DTLS jobs could wait ahead of a key exchange, which expires after 200 ms. Key exchanges now go first, and admission follows the age of the oldest DTLS job.

**One input queue per shard.** On a saturated shard, the repeated checks of 20,000 waiting browsers displaced the children's renewals, and 700 of 1,200 lost their subscription.
Packets of no connection now have their own queue, with one turn in eight, and only half of the queue to the loop.

The last two changes have unit tests, but their loads have not been run again: `share --origin-cores=2 --scale=0.4`.

## The simulator

The model has the receive thread, and the shards as one fluid queue in which sending has two thirds under saturation. A first version used one thread's backlog for both
directions, in which sending would have starved all input. The loop's own costs are unchanged, and overstate 96,000 sessions by 40 %.
