# Origins that drifted apart between broadcasts delayed the first picture

Found by a tester, which is a model, on real processes whose clocks were advanced by a week with drifts of 10 to 30 ppm.

**Symptom.** Viewers that had waited at a fast origin skipped for 10 to 30 s at the start of the next broadcast.

**Cause.** The publisher took a slower origin's clock. Those viewers stepped back, but the test for a jump tolerated the drift since the last chunk, so they kept their first chunk number.

**Fix.** Every accepted step back of over 2 s is a jump.

**Cost.** A waiting viewer can log that the stream clock has changed. A drift below 2 s still delays the first picture by as much.

**Test.** `step_back_to_an_origin_that_has_drifted_without_a_feed_is_a_jump`.
