# Browser audiences: what limits them

The code and the files named here are in `journal/studies/code` of commit `1ea4c2f`. Patches apply to `767cf0d`.

All figures are simulated, at 767cf0d with `browser-audience.patch`. **The target, native less 0.03, is missed.** The best package, D, is 0.034 to 0.038 below native, and breaks no promise in its 10 full-length runs. With SCTP at browsers, the best is 0.12 to 0.18 below.

## Packages

| Name | Content |
|---|---|
| A | 4 µs per datagram at origins, no withholding of layers, no window at native senders |
| B | A, with RTP on all WebRTC connections: no window or acknowledgements, up to 10 kbit/s of feedback |
| C, B+ | A or B, with the core changes and four times the origins' connection limits |
| D | B+, with 1 µs, 1 kbit/s of feedback, and 12 bytes of overhead in place of 50 |

Cells have the mean `quality_efficiency`, and the summed violators of promises 3 and 4. Seeds 830011–13 were not used for tuning.

| 300 viewers, seeds 830011–13; native 0.931 | 80 % browsers | 100 % |
|---|---|---|
| Today | 0.632 (58, 90) | 0.181 (63, 893) |
| A | 0.693 (1, 44) | 0.653 (21, 71) |
| B | 0.808 (3, 19) | 0.790 (12, 20) |
| C | 0.772 (0, 3) | 0.752 (0, 7) |
| B+ | 0.848 (0, 0) | 0.844 (0, 1) |
| D | 0.895 (0, 0) | 0.894 (0, 0) |

| Viewers, seeds | Native | Today, 80 % | Today, 100 % | D, 100 % |
|---|---|---|---|---|
| 300, 830001–04 | 0.950 | 0.696 (101, 132) | 0.196 (154, 1,086) | not run |
| 300, 830001–02, `--match-faults` | 0.944 | 0.700 (44, 72) | 0.171 (80, 581) | 0.910 (0, 0) |
| 1,000, 830003 | 0.945 | 0.658 (219, 162) | 0.530 (205, 223) | 0.911 (0, 0) |
| The same, `--match-faults` | 0.921 | 0.627 (253, 170) | 0.504 (266, 191) | 0.883 (0, 0) |
| First picture p95 at 1,000 | 2.4 s | 13.8 s | 13.9 s | 3.0 s |

At 100 %, C scores 0.800 (0, 4) with 1,000 viewers, and 0.819 (0, 6) with 300 and `--match-faults`. No native run breaks a promise. The patch leaves native audiences unchanged: every change applies only to WebRTC sessions or browsers, and one compared run has identical metrics.

## Each limit

The remaining tables use a short scenario: 100 viewers, 70 s, seeds 830001–04, native 0.941. Differences below 0.02 are noise, and below 0.06 while origins are saturated, as in the first column.

| Removed | Alone, 80 % | Cumulative, 100 % |
|---|---|---|
| Nothing | 0.661 | 0.122 |
| 27 µs, now 4 | 0.713 | 0.679 |
| Withholding of layers | 0.264 | 0.690 |
| Native window | 0.658 | 0.689 |
| Unknown NAT (oracle) | 0.681 | 0.711 |
| Browser window | 0.682 | 0.821 |
| Acknowledgements | 0.607 | 0.837 |
| 50 bytes per packet | 0.649 | 0.901 |
| Set-up time and bytes | 0.615 | 0.935 |
| Idle checks | 0.609 | 0.939 |
| Coarse timers and timestamps | 0.617 | 0.930 |
| Origins' connection limits | 0.597 | 0.924 |

The connection limits cost promise 3 and the first picture, not efficiency. Under B with two core changes, quadrupling them takes a join from 13 violators to none, and p95 from 7.3 to 3.2 s.

## Each core change alone

100 % browsers, quadrupled connection limits. Each name is a value of `--disable`.

| Change | On A, 0.680 | On B, 0.792 |
|---|---|---|
| `overhead-budget`: transport headers count against the budget. Grants assumed UDP, and overcommitted by 4.5 %. | +0.008 | +0.028; promise 4 violators 27 → 0 |
| `nat-test`: two origins' STUN answers show the mapping; a check that arrives while the remote candidate is withheld shows an open filter. | +0.013 | +0.018 |
| `viewer-padding`: padding goes to viewers. A busy origin made 14 Mbit/s uplinks measure below 1. | +0.018 | +0.017 |
| `fewer-connections`: dial only offers that gain, and close a connection with its session. A quarter fewer connections. | −0.032, so off under a window | +0.001 |
| `held-packets`: estimators discount packets that SCTP may have held. | +0.020 | |
| `spreading`: a parent costs more per stripe that shares its window. | +0.009 | |
| `short-bursts`: two blocks at a time after a stall. | +0.002 | |
| `window-admission`: grants and requests follow the connection's measured stall time. | +0.001 | |
| All | **+0.124** | **+0.068** |

The last four gain little alone: with correct estimates alone, viewers subscribe to more than a window carries. On today's transport, the changes give 0.744 at 80 %, with promises still broken, and 0.161 at 100 %.

In one counted run, the NAT test misclassified no cone browser, and open ones for 4 % of their time. Failed dials fall from 31 to 1 per viewer-minute.

| Tried under B; not in the patch | Result |
|---|---|
| Sessions kept for 15 s | −0.020 |
| Eight pre-opened standbys | −0.003 |
| Four pending dials | −0.005 |
| The same with more offers and longer reservations | +0.002 |
| Set-up bytes in the uplink's estimator | +0.002 |
| A stricter offer filter, and fewer queries | −0.010 |
| One origin dial at the join, and fewer probes | No earlier picture |

The guess that connection churn matters was wrong. Without a window, bytes explain the gap: native efficiency times the ratio of `1 + wire_overhead` predicts B+ and D within 0.012.

## Is the model fair?

- **The fair share assumes that open browsers are reachable.** A browser's ephemeral ports cannot use a port forward, and a host firewall makes it a cone. With no open browser, D falls from 0.907 to **0.76** of the unchanged fair rate. It reaches 0.884 of the corrected one, without violators. Measure that share on real fans.
- One port in place of one per connection connects the same NAT pairs, since both ends send checks. This is reasoned, not run.
- Optimistic: DTLS handshakes and STUN cost origins no CPU, and RTP has no pacer, congestion control or encoder in its path. Whether browsers allow that is untested here.
- Pessimistic: small runs magnify an origin's waits, and shrink its burst of 32 connections to one. Today's 100 % audience collapses at 300 viewers and not at 1,000. The page's second connection to a silent origin is missing.

## Recommended design

1. Move DTLS and SCTP off the origins' event loop. At 4 µs it still saturates in a join; at 1 µs it keeps 28 % headroom. Keep the withholding rules until then.
2. Raise the origins' limits to 4,000 new connections per second and 32,768 in all.
3. Adopt `overhead-budget`, `nat-test` and `viewer-padding`, whatever the transport.
4. Remove the browsers' window. The native window alone is worth nothing at 100 %. Only if SCTP stays, adopt the four window changes.
5. Cut bytes: D's 12 assume about 36 for SRTP, less the session's own header and tag. That needs the Noise handshake to authenticate the DTLS fingerprints, and is modelled only as a size.

The patch does not connect the page: its driver must call `set_reachability` and `poll_ended_connection`. It already has two STUN servers. `held-packets` redefines one stamp bit on WebRTC, which needs a new wire version. A first picture over the page's HTTP connection was not built. The unit tests of `tollbridge-proto` and `tollbridge-sim`, and `browsers`, `transports` and `layering`, pass; the others were not run.

## Commands

```sh
TODAY="--disable browser-support"
A="--webrtc-datagram-us 4 --remove-limits origin-admission,native-window"
B="$A --rtp-feedback-ms 100"    # A and B also take $TODAY
C="$A --origin-connection-factor 4"
D="--webrtc-datagram-us 1 --remove-limits origin-admission --rtp-feedback-ms 1000
   --webrtc-overhead-bytes 12 --origin-connection-factor 4"
tollbridge evaluate --first-seed 830011 --count 3 --viewers 300 --no-origin-floor --browser-share 1 $D

for seed in 830001 830002 830003 830004; do
  tollbridge generate $seed --viewers 100 --no-origin-floor |
    python3 benches/browser_model/shorten_scenario.py > short.toml
  tollbridge evaluate short.toml --first-seed $seed --browser-share 1 $A $TODAY --remove-limits unknown-nat
done
```
