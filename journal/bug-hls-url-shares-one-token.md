# HLS players can share one token

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** Five addresses played with one media playlist URL.
- **Cause:** The URL alone names the device.
- **Open:** No fix was built. Binding a claim to an address would lock out a player whose requests reach the origin through
  several of a CDN's servers, and TVs need not keep cookies.
- **Test:** `media_playlist_url_admits_one_client`, an expected failure.
