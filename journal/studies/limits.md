# Limits

The code and the files named here are in `journal/studies/code` of commit `1ea4c2f`. Patches apply to `767cf0d`.

Measured at `767cf0d` on five shared AMD EPYC cores. The audience is `matchday` with NATs.
Sizes assume ten origins of 1 Gbit/s. A *full-size* run simulates one such origin with its whole share of viewers; its file is in `limits/full-size`.

No run played a wrong byte or crashed. At cliffs 4 and 7, `check` reports promise 2 broken (`silent_viewer`): a viewer that no origin
admits has no clock, so it reports no skips.

## Cliffs

`simulate NAME` means `tollbridge simulate limits/NAME.toml --output run`.

| Axis | Cliff | Physical limit | Cause | Command |
|---|---|---|---|---|
| 1. Shared downlink | 8 viewers on 12 Mbit/s with an 800 ms queue: no picture in 4 to 21 % of chunks. It persists. | 700 kbit/s each, without skips | Each takes the others for a download | `sudo PYTHONPATH=. python3 limits/shared_link.py` |
| 2. Kick-off | 200,000 waiting viewers: 96 % miss the first 2 s, and 99 % play after 7 s. None has the top layer after 23 s. | With unlimited origin CPU, 93 % play the first chunk | No overlay exists before the first chunk | `limits/delay_feed.rs` with `limits/waiting-audience.toml 15 run` |
| 3. Join rate | From 1,000 joins a second per origin, viewers that already play fall from about 3,900 to 300 kbit/s. They recover in about 15 s. | One seed per stripe takes 0.5 % of an origin | Newcomers' base layers displace all seeds | `simulate join-rush` |
| 4. Audience size | 1,000,000 viewers: 42 to 55 % never play, efficiency 0.04 to 0.09. No recovery. 590,000 recover. | With unlimited origin CPU, all play | Congestion collapse of the origin's event loop | `simulate origin-overload` |
| 5. Symmetric NATs | 80 % symmetric, 1 % open, joining within 8 s: all stay at 300 kbit/s, efficiency 0.29, 17 to 28 % break promise 4. It lasts 100 s to over 300 s. | 1,000 kbit/s on average | Duplicate requests sustain the origins' queue | `simulate symmetric-nats`, or `symmetric-nats-2000` |
| 6. Restart of all origins | With 93 % not relaying, 2 to 3 % break promise 3, by up to 2.2 s. With 85 %, none does. It recovers. | The base layer needs half of all uplink | Everyone requests a backlog at once | `simulate origin-restart-without-relays` |
| 7. Browser connections | 90,000 browsers: 10 % never play. The simulator has no WebSocket or HLS fallback. | 81,920, a constant | 8,192 connections per origin | `simulate browser-connections` |
| 8. Session table | Of 66,000 viewers at one origin, 5,063 never play | 609,370, a constant | 60,937 sessions per origin | `simulate full-size/session-table` |

Cliffs 1 to 7 repeat on a second seed or run. Cliffs 1, 3 and 5 also appear on real processes. Cliffs 2 and 4 rest on the simulator's CPU model.

## Causes

### 1. Viewers on one downlink

The other viewers' packets look like a bulk flow (`link/downlink/cross_traffic.rs`). Beside such a flow, a viewer pauses no layer and widens its receive
window by the queue. It yields only above a third of the link (`SHARED_QUEUE_LIMITS`), which one of eight rarely reaches. Late segments are requested again,
so the offered load is 137 to 173 % of the link, up to a third of the received blocks are unused, and the full queue drops base blocks too.

On real processes, `--separate`, `--max-layer 1` and `--share-kbps 5500` each give no skips. Twenty viewers lose 1 to 20 %.

Scenario files cannot describe a shared link, but the fault tests can: `add_shaper(&run, &viewers, 12_000, 0, 800)` on eight viewers skips 8 to 22 % on
five of six seeds. A 400 ms queue costs 2 to 14 %, and 200 ms under 2 %. With cross-traffic detection disabled, skips stay below 0.5 %.

### 2. Kick-off

A waiting viewer has no neighbour but an origin. At full size, 20,000 of them take 54 % of its event loop, against about 36 % when they play. At the first chunk,
all bid, query and request together. The origin gets 550,000 datagrams a second and drops 80 %.

`cpu_limit.rs` then cuts its budget to 8 %, although media is not the load, and restores 5 % a second. After 23 s the budget is 25 %. Removing that limit
gains only 2 to 4 s.

All play after 3 s with 40,000 waiting viewers, 4 s with 100,000, 9 s with 200,000, and 14 s with 400,000.

### 3. Join rate

A newcomer gets its base layer and backlog from an origin. Its bid is worth 21,500, and an enhancement's seed at most 16,000. Its requests also precede every
enhancement in the upload queue. Once newcomers fill the origins, no enhancement enters the overlay, while the relays idle.

At full size, 2,000 joins a second put every established viewer on the base layer within 4 s, until the rush ends.
600 a second, a tenfold growth to 200,000 in 30 s, cost the top layer throughout. With only 4,000 viewers per origin, 1,000 a second for 3 s cause a dip to 630 kbit/s.

Protecting the seeds raises efficiency from 0.55 to 0.64, giving large subtrees' pushes the base priority to 0.85, and both to 0.87.

### 4. Audience size

Each viewer pings and queries an origin, so a steady event loop saturates at about 80,000 viewers. A rush saturates it sooner: 400,000 joins in 5 s break promise 3 for a quarter.

At 100,000 per origin, the overload sustains itself. Sessions wait over 100 ms, so the origin refuses nearly all handshakes and cuts its budget to a tenth.
Viewers that lack layers query more. Queries take 25 % of the loop, reading the refused viewers' probes 16 %, and ticks 10 %; media takes almost none.

At full size, the socket also drops the feed, and the publisher reduces the broadcast to one layer. Base gaps reach 18 s.
With one origin query per 31.5 s in place of 1.5 s, all viewers of the rescaled run join and reach their fair layer.

### 5. Symmetric NATs

A rush leaves 0.7 s of backlog at origins that carry most base subscriptions. Their pushes then pass the overdue age (`MAX_EXCESS_LAG`, `delivery/plan.rs`),
so children request the same segments elsewhere. The duplicates take 14 % of the origins' uplink or more, and keep the backlog. Enhancement seeds starve as in cliff 3,
so viewers behind cone NATs stay at the base layer beside their own idle uplinks.

With 2,000 viewers, it occurs when the base layer needs 80 % of the uplink that symmetric NATs reach, and not at 75 %. Kick-off triggers it too.
A join over 20 s, `--disable pull`, or 1 s more of `MAX_EXCESS_LAG` each restore a `steady_efficiency` of 0.99.

### Other bounds

- **Tree depth:** No limit found: 1,000 viewers with equal uplinks reach the top layer from 10 Mbit/s of origin. Depth reaches 16, although `protocol.md` states ten. No sampled base tree had a loop.
- **Path tags:** A false loop has a probability of at most 9 in 65,536 per relay and stripe, at any size.
- **Token ledger (from the code):** Every origin holds all claims. Above 500,000 active tokens, each new claim evicts an active one. The CPU model omits token checks.
- **`cpu_factor`:** It does not scale the session table. Rescaled runs overstate an overload's loss of layers.

## No cliff

These keep promises 1 to 3, with the origins of 40,000 viewers, one seed each. Without a fault, efficiency is 0.99.

| Case | `quality_efficiency` |
|---|---|
| 70 % crash at once | 0.98 |
| Nine origins crash; all restart after 15 s | 0.99 |
| 58 % of the uplink is cut off for 15 s | 0.93 |
| Tenfold growth in 30 s; half-time exodus and return; the top 1 % of relays restart every 5 s | 0.99 |
| 50 to 96 % do not relay | 0.94 to 0.95 |
| 60, 70 or 75 % symmetric, 2 % open; 0.99 once steady | 0.91, 0.79, 0.93 |
| Keyframes every 4 s, at eight times the mean size; 2 of 500 break promise 4 | 0.93 |
| Recorded chunk sizes | 1.00 |

## Real processes and the simulator

With 300 viewers on two seeds, `symmetric-nats` scores 0.299 and 0.292 simulated, and 0.300 and 0.292 in a swarm. `join-rush` scores 0.748 and 0.684, against 0.723 and 0.716.
`tools.promise_audit --seed 840001` keeps all four promises.

With 20,000 viewers at high layers, the simulator takes 124 KiB per viewer and runs about 400 viewer-seconds per core-second. A million would need
120 GiB and 40 core-minutes per simulated second. The profile is flat: the protocol takes 56 %, the engine 18 %, libc 12 %, and no function over 9 %.
