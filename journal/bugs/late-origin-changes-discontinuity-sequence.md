# Origins disagreed on the discontinuity sequence

- **Found by** a developer (a model), and listed as a limit at 5b53e60.
- **Symptom:** A player had to reload when the CDN changed to an origin that had started after a takeover.
- **Cause:** Each origin counted only the epochs that it had seen. Epoch numbers have random steps, so the chunks do not give the count.
- **Fix:** The report between origins has the count. A new origin adopts it before its playlist is first served. One that has missed an
  epoch cannot renumber listed segments, so it marks further ones until it has the greatest count.
- **Cost:** A needless discontinuity per missed epoch. An origin that reaches no other one still counts from its start.
- **Tests:** `origin_that_starts_after_a_takeover_has_the_same_discontinuity_sequence`, which now exchanges reports, and
  `origin_that_missed_an_epoch_catches_up_without_renumbering_its_segments`.
