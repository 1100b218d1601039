# The publisher kept dialling an origin's dead address

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** ten origins with two addresses each got the feed after 20 s at the median, and some after more than a minute.
- **Cause:** each attempt started at a random offset of the list of all addresses, and the first address of a key took its only
  handshake for 1.5 s.
- **Fix:** `FeedDialer` dials each origin's addresses in turn, and probes the others meanwhile. The first answer replaces a
  handshake that has none.
- **Cost:** one probe per 400 ms for each other address of an origin without a session.
- **Tests:** `publisher_feeds_within_2_s_ten_origins_whose_first_addresses_are_dead`.
