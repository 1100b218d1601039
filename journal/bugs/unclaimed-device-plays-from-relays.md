# A device without a claim got media from relays

Listed as a limit at 5b53e60, and shown in a test by a developer (a model).

- **Symptom:** A modified client that never contacted an origin played from relays, while another device held its token.
- **Cause:** Relays refused only what their origin knew to be displaced or revoked.
- **Fix:** The origin's answer also names unclaimed neighbours. The relay asks those for their claim, signed with the token, and passes it on, so the
  usual displacement applies. A neighbour that ignores three requests is closed, and ignored until it answers.
- **Rejected without a trial:** refusing unclaimed devices after a delay, which cuts honest viewers off when replication fails or a restart loses their
  claim. Forwarding an unsigned claim, with which a relay could displace its neighbours.
- **Cost:** 200 bytes twice and four signature checks per neighbour whose claim is over 2 s late. Clients that share one session key, or take a
  new key every 8 s, still play; no check can stop a client from passing on the media itself.
- **Tests:** `device_that_makes_no_claim_gets_no_media_from_a_relay`, `device_that_reaches_no_origin_claims_its_token_through_a_relay`,
  `viewer_signs_its_claim_for_a_neighbour_and_an_origin_records_no_forged_one`.
