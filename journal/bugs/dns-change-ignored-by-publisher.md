# The publisher ignored an origin's new DNS record

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** while the old process ran, the new one got no feed, and new viewers reported `waiting`.
- **Cause:** the publisher left an unlisted address only if it was silent, and a key had one session.
- **First fix:** move the feed when the new address answers a probe. Another tester showed that viewers whose resolvers cached the
  old record then skipped for 28 s.
- **Fix:** the publisher feeds both processes. It first sends the new address a challenge in the old session, so that one process
  with both addresses gets one feed. A viewer replaces its session at an outdated address that has lost the feed.
- **Second fix:** the old process took a whole feed until it was stopped, and its viewers never left it. A viewer's turn to that
  origin now probes the new address, and an old process without clients gets only the base layer. Ending its session would have
  left later viewers with a cached record without a picture.
- **Cost:** one more feed in the publisher's uplink while the old process has clients, and one more origin in its counts until that
  stops. With one origin, viewers leave within 3 minutes of their lookup; with ten, it takes up to ten times as long. A publisher
  that starts after the change knows only the new address.
- **Tests:** `publisher_follows_a_changed_record_once_the_new_address_answers`,
  `viewer_with_a_cached_record_plays_while_the_record_changes_and_changes_back`,
  `process_that_answers_at_its_old_and_new_address_gets_one_feed`, `viewer_leaves_an_outdated_address_that_answers_without_the_feed`,
  `viewers_leave_an_old_process_which_then_gets_only_the_base_layer_until_one_returns`.
