# Anonymous datagrams filled the log and stalled an origin

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** One STUN request caused 303 warnings, and 5,000 a second caused over 280 MB of log in 10 s.
- **Cause:** The STUN parser warns for each attribute, and the log was filtered only by level and written on the event loop.
- **Fix:** Libraries log only from the level `debug`. Each of the product's own statements has a rate limit, and the log is written on another thread.
- **Cost:** Libraries' warnings need `--log-level debug`.
- **Test:** `malformed_stun_request_logs_nothing`, `log_statement_of_a_node_has_a_rate_limit_of_its_own`.
