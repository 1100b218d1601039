# HLS players can share one token

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** Five addresses played with one media playlist URL.
- **Cause:** The URL alone names the device.
- **Fix:** The device also depends on the client's address and `User-Agent`. A new client of the same claim replaces the holder 1 ms after its time, so it
  cannot overtake another claim. Two players would replace each other at every reload, so an origin allows four changes and then one per 30 s. One of the five then played.
- **Rejected without a trial:** binding a claim to its first address, which locks out a phone that changes its network. Cookies, which TVs need not keep.
- **Cost:** A player whose address keeps changing gets 409, as behind a CDN without `X-Forwarded-For`. The page's own requests need `probe=1`,
  since a browser's HLS player can have another `User-Agent`. Segments still need no token.
- **Tests:** `media_playlist_url_admits_one_client`, `player_keeps_its_token_across_networks_until_another_claim_displaces_it`,
  `player_is_one_device_behind_every_server_of_a_cdn`.
