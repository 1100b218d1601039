# The publisher ignored an origin's new DNS record

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** while the old process ran, the new one got no feed, and new viewers reported `waiting`.
- **Cause:** the publisher left an unlisted address only if it was silent, and a key had one session.
- **First fix:** move the feed when the new address answers a probe. Another tester showed that viewers whose resolvers cached the
  old record then skipped for 28 s.
- **Fix:** the publisher feeds both processes. It first sends the new address a challenge in the old session, so that one process
  with both addresses gets one feed. A viewer replaces its session at an outdated address that has lost the feed.
- **Cost:** one more feed in the publisher's uplink, and one more origin in its counts, until the old process stops. A publisher that
  starts after the change knows only the new address.
- **Tests:** `publisher_follows_a_changed_record_once_the_new_address_answers`,
  `viewer_with_a_cached_record_plays_while_the_record_changes_and_changes_back`,
  `process_that_answers_at_its_old_and_new_address_gets_one_feed`, `viewer_leaves_an_outdated_address_that_answers_without_the_feed`.
