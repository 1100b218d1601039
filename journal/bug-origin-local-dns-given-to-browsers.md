# Browsers get an origin's own view of its name

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** `/stream.json` listed 127.0.1.1, so pages stayed on the WebSocket.
- **Cause:** The manifest has the addresses that the origin's resolver returns.
- **Open:** No fix was built. Omitting the address would not give a page the right one, which the origin does not know.
- **Test:** `manifest_has_only_addresses_that_its_client_can_reach`, an expected failure.
