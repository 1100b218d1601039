# Viewers reported `no_capacity` after all origins had restarted

Found by a tester, which is a model, on real processes at 6454434.

- **Symptom:** For up to 3 s, chunks that were lost in the outage were `no_capacity` skips, at origins with ten times the demand.
- **Cause:** A new origin offers one base slot until it has measured its uplink. A viewer kept that refusal for a whole horizon, and
  applied it to chunks that preceded it.
- **Fix:** A refusal starts a shortage only if the viewer is already unserved, and if the advertisement arrived a horizon after the viewer
  had found its first origin or replaced a lost one. A shortage that has begun continues as before. Nothing that a peer sends has changed.
- **Result:** The tester's script has no such skip in four restarts, against 24 to 34 in each.
- **Cost:** A newcomer at a full origin is `joining` for 3 to 4 s, in place of 1.5 s. In `base-shortage` on eight seeds, 0.02 to 0.3 % more of the
  skips say `late`.
- **Remaining:** If every viewer has 400 kbit/s, their backlogs can [lower a new origin's estimate](throttled-joiners-collapse-origin-estimate.md).
  It then does refuse, and a few later chunks say so, on 6 of 72 simulated seeds with three restarts each.
- **Test:** `restart_of_every_origin_is_no_lack_of_capacity`.

## Attempts that failed

The simulated seeds have 16 viewers at 400 kbit/s and three restarts, and count a `no_capacity` phase at any time.

| Rule | Result |
|---|---|
| The refusals span 1 s | The script still had 13 to 31 such skips per restart: a viewer can hold one advertisement for 2 s. |
| The refusing advertisements span 1.5 s | 17 of 64 seeds |
| The same, and none counts within a horizon after 3 s without an answer | No seed, but in a true shortage 2 of 8 seeds had a viewer that was unserved for over 4 s and did not say why. |
| No refusal counts within a horizon after a new connection | 46 of 72 seeds, through old advertisements. Dating the refusal by its advertisement left 21. |
