# A page never recovered after a proxy's failover

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** Every WebSocket opened, and no chunk played.
- **Cause:** A URL stayed bound to the key of the first origin behind it.
- **Fix:** The [refresh of the manifest](moved-origin-not-followed.md), which waits for a datagram and not for an open
  connection.
- **Cost:** None.
- **Test:** `page_without_an_answer_follows_a_moved_origin_and_a_proxy_that_has_failed_over`.
