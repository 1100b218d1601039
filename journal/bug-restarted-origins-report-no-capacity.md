# Viewers report `no_capacity` after all origins have restarted (open)

Found by a tester, which is a model, on real processes at 6454434.

- **Symptom:** For up to 3 s, chunks that were lost in the outage are `no_capacity` skips, at origins with ten times the demand.
- **Cause:** A new origin offers one base slot until it has measured its uplink. A viewer keeps that refusal for a whole horizon.
- **Tried:** Requiring the refusals to span 1 s. The tester's script still had 13 to 31 such skips per restart, so the change was not kept.
