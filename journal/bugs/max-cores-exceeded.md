# `--max-cores` was no bound

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** With `--max-cores 1`, the publisher used 2.1 cores.
- **Cause:** The five layers always encoded at the same time.
- **Fix:** A semaphore admits that many encoding threads, if it is fewer than the available cores.
- **Cost:** Such a publisher encodes at a faster speed level. Scaling and decoding are not bounded.
- **Test:** `encoder_uses_at_most_its_cores`
