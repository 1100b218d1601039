# Auditing the promises from outside

## Problem

`tollbridge check` reads records that the product's own runner writes, on the product's own emulator. A
wrong assumption that they share is invisible to it. `tools/promise_audit` is a second check with no
shared code: real processes, kernel `tc tbf` limits, nftables partitions, and only `GET /chunks` as
evidence. Its README has the schedule and the rules.

## What the documents promise

| Source | Promise | Audited |
|---|---|---|
| Promise 1 | Identical bytes, in sequence, no duplicate, no layer above a missing one | yes |
| Promise 2 | Every gap is an explicit skip | yes |
| Promise 3 | The base layer is back within 3 s, from 400 kbit/s | yes |
| Promise 4 | Within one layer of the fair layer after 30 steady seconds | yes |
| operating.md | A restarted publisher continues the broadcast and reuses no chunk number | yes, with a new seed per process |
| operating.md, http-api.md | The end and a drain give exit code 0 and a final HTTP chunk | yes, for viewers |
| http-api.md | One line per chunk, at its playout time | yes, within 300 ms |
| stream-format.md | The synthetic payload formula | the first word of each layer |
| http-api.md | The skip reason names the cause; `slow_reader`; the access rules | no |
| viewing.md | Upload limits and quota | no |
| security.md, sessions.md | Hostile peers, tokens, NAT traversal | no |

## Choices

- The harness hashes the base64 bytes itself. `?payload=sha256` would trust the viewer's digest.
- Agreement between viewers cannot show that all of them got another chunk's or layer's bytes, so each
  layer's first word is also recomputed from the documented formula.
- The test kernel had no `netem`, so the links have no delay or random loss.
- Twelve mutations of the real record follow each run. All twelve were detected in every run below.

## Results

Real processes, 40 capped viewers, up to three audits at once on a busy 32-core host. Each run has
about 42,000 to 44,000 lines and 130,000 layers, and origins sent 16 to 18 % of the bytes. Promises 1,
2 and 4 held in every run, and no steady chunk was two layers below its fair layer.

| Build | Seed | Longest base gap | During | Skipped or late on a live path, of about 35,300 |
|---|---|---|---|---|
| early | 1, 2, 3 | 2.47, 2.41, 2.41 s | a relay's collapse to 400 kbit/s | 15, 23, 22 |
| b977838 | 1, 4 | 1.57, 1.96 s | an immediate publisher restart | 18, 23 |
| b977838 | 5 | **3.25 s: promise 3 broken** | the publisher's return from a 4 s pause | 15 |

These runs predate the step that isolates the publisher.

The harness had one fault. On seeds 2 and 3 it reported a gap of 39 s: after an immediate restart, the
old response ended 1 to 7 ms after the new process had started, and the old process was charged with
the new one's time. The saved records were checked again with the correction.

## The backlog after a feed outage

When the feed returns, the chunks of the last 2 to 3 s are still playable, and each parent pushed them
on as they came, at about three times the stream rate. A 400 kbit/s downlink with a 200 ms queue holds
little more than one segment, so it lost blocks of all of them and completed none.

Six outages of 2 to 4 s per cell; the longest base gap, and the most skips at one viewer in the 7 s
after the feed returned:

| Variant | Publisher paused | Publisher isolated from all origins |
|---|---|---|
| b977838 | 2.02 s, 10 skips | 2.84 s, 13 skips |
| The synthetic source sends 2 late chunks, not 10 | 0.66 s, 3 skips | not measured |
| No backlog is pushed to base-layer leaves (adopted) | 1.71 s, 4 skips | 2.10 s, 6 skips |

The first guess was to blame the synthetic source. Changing it hides the fault from the pause test and
cannot help an isolated publisher, whose backlog the origins request. It was not adopted, and the
isolation became a step of the audit.

After 1.5 s without a base segment, a peer now pushes the backlog only to children that relay; a leaf
requests it at its own rate. With that, seeds 5, 6 and 7 kept all four promises, with longest gaps of
1.94, 2.01 and 2.05 s. Simulated `relay-loss` and `partition` at 500 viewers kept the same efficiency,
skip ratio and gaps. Thin viewers still skip a few chunks after an outage.

## Review of the queue limit

"Hold the queue to 1,500 ms when the rate falls" changed the link model, in the product's favour. It
matches the scenario format, which bounds the queue at the current rate. It drops from the tail, keeps
four packets, and leaves the partly sent packet and the delay stage alone. The new test in
`crates/tollbridge-netem/tests/link.rs` fails without it. Kernel `tbf` keeps its waiting packets when the
rate falls, so the audit's link collapse does not depend on this rule.
