# The receive path's interfaces

## Problem

The [viewer's components](viewer-components.md) took values, but the code between them did not. `role/viewer/reception` had 859 lines, of which
21 functions borrowed the `Endpoint`. It decided when to hold a backup, which suppliers count, when the window closes and what a bid may pay.
It read the downlink through ten getters, and membership read its public fields. Only a simulation could test those rules, and a second
controller could not be built beside them.

## Decision

`receive::Receiver` has private state, takes values, and appends `Command`s to a list of the caller's. `docs/architecture.md` lists the values.

| Part | Took over | What a new controller replaces |
|---|---|---|
| `link::DownlinkEstimate` | The ten getters, and the draining counter of gaps | Its fields. A simulator can substitute true values in `Link::get_downlink_estimate`. |
| `receive/flow/` | The window, credit, catch-up, pacing, stale blocks and the collapse, with the rules between them | All of it: `FlowInput` goes in; `LinkState`, the window, `Credit` and `FlowState` come out. |
| `receive/requests/` | The download scheduler, and each stripe's plan | All of it: `StripePlan`s and suppliers go in, and `Request`s come out. Origins use it too. |
| `receive/supplier_filter.rs`, `bidding.rs`, `shortage.rs` | The other rules | Nothing |

The backoffs of an upgrade are still in `allocation/layer_controller.rs`, `allocation/trial_backoff.rs`, `link/downlink/limit.rs` and
`link/downlink/subscription_cap.rs`. A controller with one probe timer must replace those too.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How commands leave | A list on the caller's stack | A queue in the receiver keeps the heap of its largest round in each of 40,000 simulated viewers. A trait for the endpoint is the same borrow under another name. |
| The segment store | A shared reference | A snapshot would copy a mask for each chunk in each round. |
| A block | `admit_block`, then the role stores it, then `record_block` and `record_segment` | One call would lend the receiver the stream and the counters for writing. |
| Gaps in packet sequences | A cumulative count in the estimate | Draining a counter makes a read a write. |

Commands take effect after the round, where the old calls took effect within it. That changes nothing, because a round reads only one thing that
it also writes: the answer clock, to which it adds questions that are due later than `now`. The exception is a clock that already holds its limit of
256 questions, where a new one evicts another.

## Evidence

`tollbridge simulate` wrote byte-identical directories before and after in 35 runs of 30 to 80 viewers: generated audiences with match faults,
real links, misbehaving viewers, scarce uplink, browsers, a delay of 2 s and batched reads; each `--disable` switch; and 24 scenario files.

Under Cachegrind, a generated run of 20 viewers in the dev profile takes 25.03 billion instructions, against 25.01 before. A whole estimate is now
built for each block. The test for a stalled uplink, which runs for each sent block, reads it only after the answer clock has stalled.

## What still borrows the `Endpoint`

| Where | Rules in it |
|---|---|
| `delivery/transmitter.rs` | Control before media, and deferral. It is the one exception in `tests/layering.rs`. |
| `role/relay/` | Silent children, the budget, unmet demand, the admission of bids and requests |
| `role/viewer/membership/`, `membership/feed_dialer.rs` | Pings, dials, queries and standbys |
| `role/viewer/playback.rs` | The first chunk, and the audience report |
| `role/viewer/keepalive.rs`, `Viewer::list_padding_receivers` | Renewals, acknowledgements, and who gets padding |
| `role/tokens/`, `role/origin*.rs`, `role/publisher.rs` | Tokens and the feed |
