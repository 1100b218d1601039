# A takeover reset the adapted layer rates

Found by a tester, which is a model, on real processes (`takeover_resets_layer_rates.py`).

**Symptom.** The middle rates changed three times in 20 s.

**Cause.** Each publisher's controller started from `--layer-kbps` and from the start of its process.

**Fix.** Answers carry the rates of the newest chunk. A publisher that adapts its rates and does not sign adopts them if
its base and top rates are the same, and counts the minute from its first chunk.

**Cost.** The wire format changes.

**Test.** `standby_adopts_the_middle_rates_of_the_live_publisher`.
