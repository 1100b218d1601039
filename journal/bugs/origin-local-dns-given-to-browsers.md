# Browsers get an origin's own view of its name

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** `/stream.json` listed 127.0.1.1, so pages stayed on the WebSocket.
- **Cause:** The manifest has the addresses that the origin's resolver returns.
- **Fix:** If all of the origin's own addresses are outside the client's scope, the manifest has the source address of the route to that
  client instead. Omitting the address would not do, since a page names its WebSocket by it.
- **Cost:** One route lookup for such a request.
- **Test:** `manifest_has_only_addresses_that_its_client_can_reach`, now without a listener, because the route depends on the host.
- **Still open:** Behind a NAT, no interface has the public address either. The origin logs a warning with the remedy. The address at which
  other origins see it is private too where they share its network.
  `origin_behind_a_nat_with_a_local_name_lists_its_public_address` is expected to fail.
