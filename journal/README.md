# Journal

Each entry records a design decision: the problem, the options with their numbers, and the choice. Its
figures are those of the time of the decision. [docs/](../docs) describes the present system. Each file in [bugs/](bugs)
records one bug: who found it, its cause, the fix and the test.

## Current decisions

| Entry | Question |
|---|---|
| [Where the time goes](where-time-goes.md) | What do 40,000 real processes wait for, and why are the last ones last? |
| [The test gate](test-gate.md) | How does a simulated test tell a regression from chance? |
| [RTP at the native end](native-rtp.md) | What does a browser cost an origin, and which library carries it? |
| [RTP in the page](page-rtp.md) | How does a page choose its carrier, and what limits its memory and CPU time? |
| [The web audience](web-audience.md) | What does the core need for an audience of browsers? Revises "The browser model". |
| [Browsers in a rush of joins](browser-joins.md) | What does an origin owe a newcomer that no relay has reached? |
| [Data channels on collapsed and lossy links](sctp-windows.md) | Why did they break promises 3 and 4? |
| [Kick-off](kick-off.md) | How do the trees exist without a feed? |
| [Leaving the origin](leaving-the-origin.md) | What does a viewer cost an origin, and how does it play without one? |
| [An origin's shards](origin-shards.md) | How do an origin's connections use several cores? |
| [Adding servers](added-servers.md) | How do relays and origins join a running match, and how many does a web audience need? |
| [HTTP as a holder](http-holder.md) | What does a viewer fetch from a CDN, and when? |
| [HTTP delivery](http-delivery.md) | How does a cache share restricted segments, and how soon does a page have a picture? Revises "Browser transports". |
| [H.264 layers](h264-layers.md) | How does x264's public interface encode droppable layers with B frames, and what do they gain? |
| [The downlink's budget](downlink-budget.md) | When does a viewer probe for a layer, and how do several viewers divide one link? |
| [Convergence](convergence.md) | Which changes put idle uplink to use sooner? |
| [The origins' seeds](origin-seeds.md) | How do viewers keep their layers through a rush of joins? |
| [Overload and retries](overload-retries.md) | How does an origin's overload end by itself? Revises "Origin overload" and "Origin CPU limit". |
| [The receive path's interfaces](receive-interfaces.md) | Which values go into and out of the receive path? Revises "The viewer's components". |
| [The ramp after a join](join-ramp.md) | Which rules bring a joiner to its layers sooner? |
| [The consent to share](sharing-consent.md) | How does a page play without showing its address to other fans? |
| [Stalls of the feed](ingest-stalls.md) | A late chunk, or a larger jitter buffer? |
| [Push and pull](push-pull.md) | How do prices, subscriptions and requests hold on audiences with NATs? Supersedes "Allocation", "Base protection" and "Failover". |
| [Six prototypes](prototypes.md) | What does each fix for long paths, link collapse, cellular links and scarce uplink gain alone? Revises "Push and pull". |
| [Cross traffic](cross-traffic.md) | How does a viewer distinguish another flow's queue from its own? |
| [Full downlinks](full-downlinks.md) | How do the lower layers survive on a downlink that is just full? |
| [Joining on a slow downlink](slow-join.md) | How does a viewer with 400 kbit/s start within 4 s and skip nothing? |
| [Handover without a gap](gapless-handover.md) | How do children leave a relay that exits, or an origin without its feed? |
| [Idle uplink](idle-uplink.md) | How does a relay use its uplink before, or without, playing a layer? |
| [Origin CPU limit](origin-cpu-limit.md) | What does an origin grant when its CPU, not its uplink, is the limit? |
| [Origin price floor](origin-price-floor.md) | What does a higher price at the origins save, and what does it cost? |
| [Supplier history](supplier-history.md) | What does a late or failed parent cost, and how much may a subtree weigh? |
| [Steady dips](steady-dips.md) | Why does a viewer fall two layers in a steady period, and what limits the worst audiences? |
| [Needless moves](needless-moves.md) | Which parent changes gain nothing? |
| [Viewer retries](viewer-retries.md) | What may a viewer without a picture cost the origins? |
| [Partition recovery](partition-recovery.md) | How does a viewer find the base layer within 3 s of a partition? |
| [Moves after a relay failure](moves-after-a-relay-failure.md) | Why do descendants change their parents when a relay above them fails? |
| [The viewer's components](viewer-components.md) | How is the viewer's policy separated from its role? |
| [The transport boundary](transport-boundary.md) | What does the core ask of a transport, and what do smaller blocks cost? |
| [Rule ablation](rule-ablation.md) | What does each of fifty rules gain, and how large is the core? |
| [Layer rates](layer-rates.md) | How does the publisher choose the three middle rates? |
| [Real video in scenarios](recorded-chunk-sizes.md) | What do real chunk sizes and rate adaptation cost or gain? Revises "Layer rates". |
| [Link measurement](link-measurement.md) | How does a peer estimate its links from media timing? |
| [Base recovery](base-recovery.md) | How does the base layer return behind a collapsed link, and at a full origin? |
| [Dropped layers](dropped-layers.md) | Why does a viewer on a narrow downlink give up a layer that it would have played, and does pacing its keyframes help? |
| [Collapsed relays](collapsed-relays.md) | What keeps a large relay's downlink full after a collapse, and why did one viewer find no parent? |
| [Bulk uploads](bulk-uploads.md) | Can a viewer keep the base layer behind another flow's upload queue, and leave a short one to TCP? |
| [Recorded LTE](recorded-lte.md) | What does a real viewer play behind the recorded traces? |
| [Chunk masks](chunk-masks.md) | What do grants of a part of a stripe gain? |
| [False queue evidence](false-queue-evidence.md) | Why did a viewer keep its layers behind a full queue, and why did one at 400 kbit/s add a layer? |
| [Slow convergence](slow-convergence.md) | What do the poorest audiences lose, and what would faster moves gain and cost? |
| [Base holes](base-holes.md) | Why did viewers skip one base segment while later ones arrived? |
| [The browser model](browser-model.md) | What do browser peers lose, in the simulator and on real browsers, and which fixes gain? Revises "The transport boundary". |
| [Sessions](sessions.md) | Which handshake and transport? |
| [Segment verification](segment-verification.md) | Verify each block, or each segment? |
| [Several publishers](several-publishers.md) | How can a standby take over without two contents for one chunk? Supersedes "Publisher state". |
| [Publisher handover](publisher-handover.md) | Which clock, which end and which publisher win after faults? Revises "Several publishers". |
| [The publisher's uplink](publisher-uplink.md) | How does a publisher notice a slow uplink, and what does it send then? |
| [Video layers](video-layers.md) | Which layer structure, rate control and ingest? |
| [Parallel layers](parallel-layers.md) | One encoder or five, and how small can the ingest buffer be? Revises "Video layers". |
| [Ingest timing](ingest-timing.md) | How does a feed change its streams, timing and colour without a reconnect? |
| [Ingest on libav](libav-ingest.md) | Where is the boundary to the decoding process, and what must stay in front of libavformat? Supersedes the ffmpeg processes of "Ingest timing". |
| [RTMP ingest](rtmp-ingest.md) | Why is the RTMP server written from the specification, and how does Enhanced RTMP reach ffmpeg 5.1? |
| [The player](player.md) | Where does the rewind history live, how small can the buffer be, and what clicked? |
| [Whom a fault hit](fault-report.md) | Which drops does the report attribute to a fault? |
| [Viewer limits](viewer-limits.md) | How is typed text read, which limit and count apply after a restart, and how low may a limit be? |
| [Reachability](reachability.md) | How does a node outlast moved origins, several addresses, stalled clients and failed writes? |
| [Monitoring](monitoring.md) | How do the dashboard, the player and the report count what does not work? |
| [Operator dashboard](operator-dashboard.md) | How does every server learn of a fault within 5 s? |
| [Forwarded requests](forwarded-requests.md) | How is a control request through a local proxy recognized? |
| [Origin overload](origin-overload.md) | How does an origin keep serving under a rush, and use its cores? |
| [A relay's cost per child](relay-cost.md) | How does the work per message stay flat up to 10,000 children? |
| [Neighbour limits](neighbour-limits.md) | What may one neighbour take from a relay, and which peers does it offer? |
| [Cost per peer](cost-per-peer.md) | Where do a node's CPU time and memory go? |
| [Simulator](simulator.md) | How does a parallel simulation stay deterministic? |
| [Simulated CPU](simulated-cpu.md) | How does a simulation, even a small one, predict an origin's overload? |
| [Real links](real-links.md) | How are cellular links, deep buffers and cross traffic modelled, and what breaks on them? |
| [Delay variation](delay-variation.md) | How are episodes of delay told from a queue, and what limits a cellular relay? |
| [Evaluation](evaluation.md) | On which audiences is the protocol measured, and against which optimum? |
| [Swarm emulator](swarm-emulator.md) | How do thousands of real processes get emulated links? |
| [The watchdog and the standby](host-watchdog.md) | How does a swarm record frozen hosts, and run a publisher takeover? |
| [Test time](test-time.md) | How do the tests use all cores? |
| [Varying and shared uplinks](varying-uplinks.md) | Why is cellular uplink idle, and how can a relay yield behind a short queue? |
| [Promise evidence](promise-evidence.md) | How do small records show that every played byte was right? |
| [Promise audit](promise-audit.md) | Do the promises hold when checked from outside? |
| [The browser peer](browser-peer.md) | How does a page start within 1.5 s and 500 kB, and what may a WebSocket viewer take? |
| [HLS](hls.md) | Where is H.264 encoded, and what does it cost the overlay? |
| [One device per token](single-use-tokens.md) | How do origins without a database admit one viewer per ticket? |
| [Side by side with mesh-pull](side-by-side-mesh-pull.md) | How does a tuned pull scheduler compare on the same links? |
| [Side by side with p2p-media-loader](side-by-side-p2p-media-loader.md) | How does peer-assisted HLS compare? |
| [Browser transports](browser-transports.md) | How does a page reach origins that share no state? |
| [Broadcast identity](broadcast-identity.md) | Which processes does an end stop? |
| [Restored tests](restored-tests.md) | What do weakened tests show at their earlier strictness? |

## Studies of `767cf0d`

Their prototypes are in `journal/studies/code` of commit `1ea4c2f`.

| Study | Question | Result |
|---|---|---|
| [Limits](studies/limits.md) | Where do scale, rushes and hostile audiences break the system? | Eight cliffs, seven of them at the origins. |
| [Browser transport](studies/browser-transport.md) | What can carry datagrams in a browser without a congestion window? | RTP audio payloads. WebTransport and video tracks are rejected. |
| [Browser audiences](studies/browser-audience.md) | What does each limit cost an audience of browsers? | The origins' CPU time, the browsers' window and bytes per packet matter; connection churn does not. |
| [Quality accounting](studies/quality-accounting.md) | Where do quality and time go? | Chunk masks and a faster join gain. Undamped moves are rejected, and no oracle reaches 0.97. |
| [Coded delivery](studies/coded-delivery.md) | Do erasure coding, cut-through or a shorter delay pay? | Rejected. Two base stripes and one XOR block gain, with more violators. |
| [Layer structure](studies/layer-structure.md) | How little can H.264 layers cost? | A penalty of 1.07 in place of 1.55, with x264's private headers. |
| [Structure review](studies/structure-review.md) | What obstructs changes to the core? | The seed-based tests, and the many detectors and limiters of the receive path. |

## Superseded decisions

| Entry | Question | Superseded by |
|---|---|---|
| [Allocation](allocation.md) | How do bids, prices and damping divide scarce uplink? | [Push and pull](push-pull.md) |
| [Base protection](base-protection.md) | Standby parents, neighbour repair, or two base stripes? | [Push and pull](push-pull.md) |
| [Failover](failover.md) | Which rare failures broke the promises, and what removed them? | [Push and pull](push-pull.md) |
| [Publisher state](publisher-state.md) | How is a chunk number never signed twice? | [Several publishers](several-publishers.md) |
| [Tests with margin](tests-with-margin.md) | How does a fault test get a verdict that an unrelated change does not flip? | [The test gate](test-gate.md) |
| [Benchmarks of the first core](first-core-benchmarks.md) | What did release `e71ec7e` measure? | [Where the time goes](where-time-goes.md) |
| [Benchmarks of the second core](second-core-benchmarks.md) | What did release `d4570e1` measure? | [Where the time goes](where-time-goes.md) |
| [Scale](scale.md) | What happens with the full audience? | [Limits](studies/limits.md) |
| [The full-size run](full-size-run.md) | What happens with the full audience on real processes? | [Where the time goes](where-time-goes.md) |
| [Benchmarks of the third core](third-core-benchmarks.md) | What did `d20312e` measure? | [Where the time goes](where-time-goes.md) |
| [Single-seed failures](single-seed-failures.md) | Which tests flipped with a new core, and did their failures become more frequent? | [The test gate](test-gate.md) |
