# Browsers at 400 kbit/s start late and skip

- **Found by** a developer (a model). The figures are simulated, on seeds 101 to 112 of `browsers-on-minimum-links`.
- **Symptom:** 6.5 % of the chunks were skipped, and 4 of 32 viewers broke promise 3. Native viewers skip 0.1 %.
- **Cause, in part:** SCTP queues a whole padding train, which takes 1 s at 200 kbit/s. Requests waited behind it and timed out, so two
  suppliers sent the same segments into a downlink without spare rate.
- **Fix:** A browser sends no padding while its base layer is over 0.8 s late. With [fewer dials](browsers-saturate-origin.md), that
  leaves 3.2 % and one violator per run.
- **Failed:** no padding with a slow downlink estimate (6.0 %), and the base-only state without a confirming queue (6.6 %).
- **Cost:** such a browser measures its uplink later.
- **Still open:** WebRTC set-ups and repeated FORWARD-TSN chunks also take the spare rate.
- **Test:** `promise_3_holds_for_browsers_on_minimum_links` remains an expected failure.
