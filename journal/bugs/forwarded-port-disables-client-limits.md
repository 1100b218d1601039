# A forwarded port disabled the limits per client

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** With `ADDRESS:PORT` in `X-Forwarded-For`, one client opened 400 WebSockets.
- **Cause:** The entry did not parse, so the client counted as the proxy.
- **Fix:** Entries may have a port or brackets.
- **Cost:** None.
- **Test:** `only_a_trusted_proxy_can_name_the_client`.
