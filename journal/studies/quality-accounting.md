# Where quality and time go

The code and the files named here are in `journal/studies/code` of commit `1ea4c2f`. Patches apply to `767cf0d`.

Simulator, 767cf0d, without the origin floor, one run per seed. P3 and P4 count violators. **No prototype or oracle reaches 0.97.**

## Lost quality

Points of `1 - quality_efficiency`; 400 viewers, seeds 810001–810005 and 810101–810105.

|Cause|Plain|Match faults|Real links|Near base|
|---|---|---|---|---|
|Remainders below one stripe|1.0|1.2|0.5|**12.3**|
|Unplayed stripes, lost packets|1.1|1.3|0.9|2.7|
|Duplicates|0.4|0.5|0.6|1.1|
|Budget margin|0.7|0.7|0.5|1.6|
|Uplink underestimated|0.3|0.4|**2.7**|1.2|
|Idle whole slots|0.5|0.5|1.3|1.9|
|The same, behind symmetric NATs|0.3|0.5|0.6|2.0|
|Reservations without credit|0.4|0.5|0.4|0.2|
|Overhead beyond the allowance|0.1|0.1|0.1|1.5|
|*Downlink underestimated*|0.1|0.2|0.9|0.1|
|*Downlink pauses, trial backoff*|0.6|0.7|**3.2**|0.1|
|*Lost parents, drop backoff*|0.2|0.5|1.0|0.7|
|*Waiting for a keyframe*|0.2|0.3|0.6|0.3|
|*No picture*|0.0|0.9|0.0|0.0|
|Unfairness|0.2|0.2|0.2|0.0|
|**Total**|**6.0**|**8.2**|**13.6**|**25.8**|

Italic rows follow from each viewer's state at each missing layer. The remaining shortfall is split, each second, in proportion to the uplink that the fair rates need and nobody played. That split is not causal; the oracles below are.

|The same, by period|Plain|Match faults|Real links|Near base|
|---|---|---|---|---|
|Steady floor|2.2|2.6|2.6|21.3|
|Churn and changing links|2.4|3.2|7.2|3.1|
|Initial join|0.8|0.9|1.0|0.7|
|Partitions|0.3|1.0|0.0|0.3|
|Publisher takeover||0.9|||
|Cross traffic|||2.6||
|Crashes and all other faults|0.3|−0.3|0.2|0.3|

A period counts its excess over the first two rows, until 10 s after a fault or 15 s after the join.

## Times

Seconds, as p50/p90/p99/max; ∞ is beyond the run's end. Same runs.

|From process start to|Plain|Match faults|Real links|Near base|Least (plain)|
|---|---|---|---|---|---|
|First picture|1.1/2.0/2.8/5.4|1.1/1.9/2.8/5.2|1.1/2.2/3.0/14|1.1/2.2/3.0/6.2|0.8/1.9/2.8/3.0|
|Fair layer minus one|3.8/5.4/11/24|4.0/7.1/11/21|4.1/6.3/11/23|1.2/2.8/4.0/6.2|1.0/2.0/2.8/3.0|
|Fair layer|4.9/12/38/∞|6.4/13/29/∞|5.8/17/45/∞|2.8/6.5/38/∞|1.0/2.0/2.8/3.0|

The least time is two round trips (four with relays), one keyframe chunk at the downlink's rate, and the wait until a keyframe is due. It assumes free uplink. On seeds 810101–810105, viewers play 0.47 to 0.70 of their fair layer's rate during the unscored first 10 s.

|From a fault's end to the fair layer|Viewers that lost it|Time|Least|
|---|---|---|---|
|No fault (control)|2 %|6/27/∞/∞||
|Relay crash (match faults)|4 %|7/18/43/∞|0|
|Two hosts crash (match faults)|4 %|7/17/24/38|0|
|Pause (plain)|9 %|6/16/∞/∞|1|
|Lower uplinks (plain)|24 %|4/12/∞/∞|1|
|Partition (match faults)|51 %|0/9/37/∞|1|
|Publisher takeover|100 %|4/5/20/∞|about 4|

These least times are reasoned: the playout delay covers a crash, a restored link needs a join's time, and a takeover's missing chunks never exist.

|Milliseconds, played segments, plain|p50/p90/p99/max|Mean|
|---|---|---|
|Age, pushed by an origin|200/530/800/2660|258|
|Relay hop: propagation|30/60/80/120|37|
|Relay hop: store-and-forward|10/40/130/950|16|
|Relay hop: **queueing**|80/400/750/2610|152|
|Age, pushed (93 %)|590/1080/1530/2960|627|
|Age, repaired by the parent (3 %)|920/1580/2310/3000|987|
|Age, pulled (3 %)|1380/2020/2630/3010|1461|
|Age of a complete chunk|1160/1630/2260/3010|1164|

Depth is 4/6/9/10. Without queues, the same trees would take about 410/520/680/730 ms: 200 for the publisher's spreading, and 53 per hop. Chunks complete within 1.5 s: 83 % plain, 84 % match faults, 76 % real links, 91 % near base. Flat chunk sizes remove only a fifth of the queueing.

## Oracles, and each prototype alone

Points gained at 200 viewers, on tuning seeds that are poorer than average: 810001–810003, and 810002–810003 for real links. Baselines are 0.910, 0.770 and 0.692, with P3 1 and P4 0.

|Change|Setting|Plain|Real links|Near base|P3/P4|
|---|---|---|---|---|---|
|None, repeated (noise)||0.0|−1.2|+0.1|2/0|
|True uplink as budget|`true_uplink=0.985`|+0.6|+0.8|+0.7|1/0|
|True downlink|`true_downlink=0.9`|+0.3|+1.3|+0.9|0/0|
|A fifth of the damping|`damping=0.2`|+1.3|+2.7|+0.6|1/1|
|Wide view|`query_interval=0.3,extra_offers=1,standbys=16`|−0.4|0.0|−0.4|1/0|
|Flat keyframes every chunk|`keyframe_s=0.2,keyframe_factor=1`|+0.9|+1.8|+0.8|1/0|
|Finer stripes|`stripe_kbps=160`|−1.9|−1.5|+1.3|2/0|
|No NATs|`no_nat`|+2.0|+1.1|+0.9|3/0|
|**Join**|`$JOIN`|−0.4|+0.2|+0.3|1/0|
|**Chunk masks**|`secondaries,pulls=0`|+0.2|0.0|**+16.1**|1/0|
|**Undamped moves to idle slots**|`idle_moves`|+1.0|+1.5|not run|0/0|
|True links, less damping, flat keyframes, masks||+3.3|+6.2|+18.7|1/0|
|Playout delay of 1.5 s|`playout_ms=1500`|−4.3|−5.9|−3.3|4/1|
|That, with the three prototypes||−2.4|−6.2|+3.7|10/3|

The wide view only approximates a global one. Under `true_uplink`, the pacer keeps its own estimate.

- **Chunk masks** are restored from 40a311c: a leaf moves sevenths of a stripe to secondary parents. That commit was removed for violators of promise 4, and these runs have none. A late secondary is now penalized when the parent repairs for it.
- **Idle moves** skip the costs for recent changes and parent age if the target has a free slot and is 1,000 cheaper.
- **Join** applies during a viewer's first 10 s, with these parts (45 s runs, three with the rush):

|Part|Played share of the first 10 s|
|---|---|
|None|0.459|
|Alone: next layer at each grant, not each tick|0.475|
|Alone: all layers allowed on an unqueued downlink|0.462|
|Alone: enhancements start from an older keyframe|0.499|
|Alone: faster queries, one more offer|0.476|
|All four|0.559|
|Those, idle moves, immediate advertisements, unconditional reservations|0.587|
|The four, idle moves and true links (bounds remembered estimates)|0.597|

## The three prototypes on untuned seeds

400 viewers, seeds 810101–810105, before → after.

||Plain|Match faults|Real links|Near base|
|---|---|---|---|---|
|Quality|0.937→0.944|0.915→0.927|0.860→0.859|**0.737→0.846**|
|P3; P4|0→0; 0→0|0→0; 0→0|**5→8**; 1→0|0→0; 0→0|
|Fair layer minus one, p50/p90|3.8/5.4→2.6/4.2|3.9/6.9→2.7/5.0|4.1/6.3→2.7/5.0|1.2/2.8→1.2/2.5|
|Fair layer, p50/p90|4.8/12.6→4.0/9.6|5.4/13.4→4.5/10.8|5.7/14.8→4.7/12.9|3.0/8.3→2.4/6.6|
|Played share of the first 10 s|0.53→0.63|0.51→0.61|0.47→0.55|0.70→0.72|
|Parent changes a minute|14→20|15→20|26→**42**|3.8→4.3|
|Switches a minute|1.2→1.3|2.9→3.0|4.1→4.6|2.7→3.0|
|Origins' CPU headroom|0.55→0.45|0.42→0.36|0.50→0.45|0.49→0.44|

With 1,000 viewers, near base goes from 0.733 to 0.847, with **P3 0→1** (a joiner on 810102, untraced) and P4 0. Viewers in the rush reach their fair layer after 5.5/13.5 s (p50/p90) against 7.2/14.3, so **the rush's tail remains**. Its largest avoidable part is incomplete reservations.

With all three, `search --first-seed 810201 --count 100` fails no schedule. Of 43 fault tests run (of 68), four expected failures change seeds or pass, and **two newly fail**. Join alone breaks `fast_viewer_keeps_all_layers_beside_a_download_at_100_ms_of_round_trip`. Each prototype alone breaks one seed of `most_viewers_that_fit_play_steadily_and_the_others_report_no_capacity`.

## What failed

Each is within the noise, or worse.

- Shorter trial backoffs, although downlink backoff is the largest row for real links.
- Admitting the whole estimate, no measuring holds in the pacer, and faster prices with more moves.
- Thirteen phases in place of seven: the remaining remainders are unmatched, two fifths behind symmetric NATs.
- A cost for open relays, or a premium for symmetric viewers.
- Dropping a starved layer early, and retaining fewer unplayed stripes.
- Capping joiners at the fair layer, as an audience summary would: 0.510 against 0.562 in the first 10 s.

## Conclusion

Adopt masks and the join changes, once those two tests pass. Idle moves add the parent changes, and their real-links gain did not repeat.

Even the combined oracles give 0.94, 0.83 and 0.88 on the poor seeds. The likely requirements for 0.97, none of them tested, are:

1. **Suppliers that are interchangeable per block,** such as coded blocks with rate grants. Varying, thin and cellular uplinks could then be used without a parent change.
2. **Finer quality steps.** One missing stripe costs a layer of up to six.
3. **A reachable bar.** The fair rate counts all uplink behind symmetric NATs, each second's cellular rate, and a takeover's missing chunks.

A 1.5 s delay needs shorter queues and repair without a timeout. Queues come with full uplinks, so the two targets conflict.

## Reproduce

```sh
git apply quality-accounting.patch
cargo build --profile experiment -p quality-accounting
JOIN=join_chain,join_trial,join_backlog=0.75,join_query=0.3,join_offers=1,join_advertise,join_reserve,join_live,join_headroom=1.8
run() { TOLLBRIDGE_EXPERIMENT=$1 target/experiment/quality-accounting 400 5 {plain,match,real,near}:81010{1..5}; }
run "" > before.jsonl
run $JOIN,secondaries,idle_moves > after.jsonl
./quality_accounting_report.py compare before.jsonl after.jsonl
./quality_accounting_report.py losses before.jsonl    # also: phases, times, ages, ramp, runs
```

All settings are in `experiment.rs`, and off by default. The patch adds one byte to bids and grants, so `before.jsonl` differs from the baselines here by noise. Those came from the instrumentation alone, which reproduced `evaluate` on five seeds. Real processes were not run.
