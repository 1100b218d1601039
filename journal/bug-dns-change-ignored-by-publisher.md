# The publisher ignored an origin's new DNS record

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** while the old process ran, the new one got no feed, and new viewers reported `waiting`.
- **Cause:** the publisher left an unlisted address only if it was silent.
- **Fix:** it probes the listed addresses, and moves when one answers. That stalls the old process, whose viewers would have kept
  their session with that key forever, so they replace it too.
- **Cost:** the old process loses the feed. With a single origin, its viewers skip until their next look-up.
- **Tests:** `publisher_follows_a_changed_record_once_the_new_address_answers`,
  `viewer_leaves_an_outdated_address_that_answers_without_the_feed`.
