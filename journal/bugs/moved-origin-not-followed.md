# Pages did not follow a moved origin

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** After a change of the DNS record, open pages dialled only the old address.
- **Cause:** The manifest was read once.
- **Fix:** The page reads it again while no origin answers or while it is on the fallback WebSocket, and replaces the addresses of
  each origin that it lists.
- **Cost:** One request to each listener every 3 s in an outage, and every 30 s on the fallback.
- **Test:** `page_without_an_answer_follows_a_moved_origin_and_a_proxy_that_has_failed_over`.
