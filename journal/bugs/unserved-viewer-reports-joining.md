# An unserved viewer reported `joining`

- **Found by** a developer (a model), in a simulated shortage, in [2 of 320,000 samples](../moves-after-a-relay-failure.md).
- **Symptom:** the phase changed from `no_capacity` to `joining` and back.
- **Cause:** the phase needed a primary origin at that instant, so three lost pongs erased it. That reproduces the symptom; the two
  original samples were not traced.
- **Fix:** a refusal counts for one horizon, whether or not its origin still answers.
- **Cost:** none.
- **Test:** `refused_viewer_reports_no_capacity_through_a_short_loss_of_its_origin`.
