# Adding servers during a match

Figures are from the simulator and single runs, unless stated.

## Problem

At 767cf0d, capacity was fixed at `keygen`. An origin that was appended to the descriptor got no feed until the publisher restarted, and no running node learned of it.
Each origin costs the publisher a feed, and `--max-upload` needed a restart. A server that ran `tollbridge view` helped, but it needed a token, counted as a fan, had a viewer's
limits (256 browsers, one thread), was found only by chance, and could not serve a page without consent.

In a web audience, about 5 % of the viewers are open. Those behind symmetric NATs and those who decline to share therefore depend on servers. In `added-relay.toml` they
played 900 and 750 kbit/s, while the others played 2,220.

## The relay's role

| Option | Judgement |
|---|---|
| An origin that takes its feed from other origins | It would be trusted with the clock, the end and the tokens, and every viewer would need its key. It has no receive path for several suppliers. Not built. |
| A fourth role state | It would repeat most of the viewer's wiring. Not built. |
| **The viewer's role state, with an origin's supply rules, threads and limits** | About 130 lines in `role/viewer/server.rs`. Failover, loops and repairs are the viewer's. |

I expected that a relay would need precedence at a full origin, and designed a reserved value for it. It was not needed: spare uplink and then the subtree raise its bids as those of any
strong viewer, and it has its first children within a second. It also takes only the layers that it can pay for. In the run with 2,400 viewers it dropped the top two layers, for which it had no children.

It keeps a session with every origin, so that each can offer it and list it. An origin samples 96 of its sessions per query, which among 20,000 would include a relay once in 200 queries. So each sample
also has up to four relays, in turn. The gain of that alone is not measured, since the runs here have at most 2,400 sessions per origin.

| Run | Use of the relay's uplink | Effect | Its crash |
|---|---|---|---|
| `added-relay.toml`: 400 viewers, 200 Mbit/s added to 100 | 60 % after 3 s (93 % granted), 100 % after 5 s | Symmetric 900 to 2,130 kbit/s, declining 750 to 2,280, cone 2,220 to 2,390 | Longest gap 1.2 s |
| That audience with 120 viewers, eight seeds | 99 % after 10 s | 76 to 99 % of its subscriptions go to those two groups, which are 27 % of the viewers | With two relays: no skip at an exit, at most one per viewer at a crash |
| 2,400 symmetric viewers that do not relay; 1 Gbit/s added to 1 | 95 % after 4 s; 3,800 subscriptions | 350 to 740 kbit/s | No skip; longest gap 1.0 s |
| 200,000 scaled to 2,000; ten relays added to ten origins | 92 % after 3 s | Declining 350 to 730 kbit/s | |
| The first audience on 80 real processes | 97 % after 3 s | Symmetric 430 to 1,850 kbit/s | No skip; longest gap 1.2 s |

With 200 viewers, an origin's crash and restart, a takeover and a partition, two relays raised the efficiency from 0.74 to 0.83 (three seeds), although one was paused for 3 s. No run broke a promise.

One real relay process sent 398 Mbit/s to 1,600 RTP clients with 37 % of a core (event loop 9.5 %), and an origin 401 Mbit/s with 41 % (11.2 %). That is a dev build on four cores which it shared with
the clients. 1 Gbit/s has run only in the simulator.

## Dialling

A browser dials a relay as it dials an origin, without tickets. That spares the introducer two signals, and lets the relay use the origin's admission and shards unchanged. The advertisement says so in one byte,
since any neighbour may offer a relay. The flag proves nothing, so a page without consent follows only an origin's offer, and an origin offers no neighbour with the flag whose credential it has not verified.

A relay declares itself open. Behind a firewall it would be the best offer wherever uplink is short, and waste one of each asker's two dials. The dial-back test cannot show that, because browsers cannot
dial back. So an origin counts the askers until the relay reports a handshake. After 16 it offers the relay once a second, and raises an alarm.

## The credential

It has the form of a viewer token, with its own label and the signing key as its issuer, since only that key exists on every stream. Its holder signs a random session key, so one credential serves any number of
processes, and on a stream with tokens it fits the handshake's existing field. On an open stream it travels in the relay's report. A field in every handshake would have doubled an initiation's size for all viewers.

The ledger of tokens exists only on streams with tokens, so revocations travel in the signed update instead.

## Signed updates

| Question | Choice | Rejected |
|---|---|---|
| Content | All origins and revocations | Differences, which a node could apply only in order and without a gap |
| Order | The greater of the Unix time in ms and the last number plus one. The command first fetches the newest update. | A counter: two copies of the stream's directory would sign two updates with one number |
| Spreading | A node answers any packet with an announcement, until that neighbour has confirmed the number | The pong, which most viewers of a large audience no longer get. A number in each advertisement, which costs bytes for ever and does not reach publishers. |
| Transfer | The receiver requests parts of 768 bytes, and each repeated announcement resumes it | One datagram, which holds about eleven origins |
| Delivery by the command | Its own sessions to the origins' UDP ports | The private HTTP listener, which needs a running publisher or a tunnel to an origin |
| Who applies the origins | The driver | The core, which has no DNS and does not know a page's routes |

A stream that has no update sends nothing for it. A URL carries the update's number: otherwise last week's stored update would override a new URL, whose origins may all be different.
The number follows the old fields, so the URL of an unchanged stream is the same as before.

A removed origin serves for 5 s before its drain. Without children it would otherwise close its sessions at the next tick, before the viewers that know no other origin have pinged it.

## The capacity guide

The old rule, a mean uplink of 1.2 times the rate, predicts the top layer for everyone in `web-matchday.toml`, where declining fans play 960 kbit/s. The new rule takes the worst of three nested groups.
Its factor of 1.4 comes from `added-relay.toml` (1.38 and 1.39, before and after the relay), and six runs of another audience then fell within 15 % of it. The table is in the guide.

## Open

- A relay passes no summary of the origins to its children, so it does not count as one of the three routes that a viewer needs to leave its origin. It would have to forward the token checks of thousands.
- It checks 320 neighbours' tokens a second, so with 5,000 a displaced device can last 16 s.
- A viewer that has only HTTP has no session, and so learns no update.
