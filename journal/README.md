# Journal

Each entry records a design decision: the problem, the options with their numbers, and the choice. Its
figures are those of the time of the decision. [docs/](../docs) describes the present system.

| Entry | Question |
|---|---|
| [Allocation](allocation.md) | How do bids, prices and damping divide scarce uplink? |
| [Layer rates](layer-rates.md) | How does the publisher choose the three middle rates? |
| [Link measurement](link-measurement.md) | How does a peer estimate its links from media timing? |
| [Base protection](base-protection.md) | Standby parents, neighbour repair, or two base stripes? |
| [Failover](failover.md) | Which rare failures broke the promises, and what removed them? |
| [Sessions](sessions.md) | Which handshake and transport? |
| [Segment verification](segment-verification.md) | Verify each block, or each segment? |
| [Publisher state](publisher-state.md) | How is a chunk number never signed twice? |
| [Video layers](video-layers.md) | Which layer structure, rate control and ingest? |
| [Cost per peer](cost-per-peer.md) | Where do a node's CPU time and memory go? |
| [Simulator](simulator.md) | How does a parallel simulation stay deterministic? |
| [Swarm emulator](swarm-emulator.md) | How do thousands of real processes get emulated links? |
| [Promise evidence](promise-evidence.md) | How do small records show that every played byte was right? |
| [Promise audit](promise-audit.md) | Do the promises hold when checked from outside? |
| [Scale](scale.md) | What happens with the full audience? |
| [Side by side with mesh-pull](side-by-side-mesh-pull.md) | How does a tuned pull scheduler compare on the same links? |
| [Side by side with p2p-media-loader](side-by-side-p2p-media-loader.md) | How does peer-assisted HLS compare? |
