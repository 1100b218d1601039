# An encoder outage returned the CDN to an origin without the feed

- **Found by** a tester (a model), on real processes behind nginx.
- **Symptoms:** With the encoder stopped 14 s before the end, the final playlist lacked 10 of the 16 segments that the CDN had listed.
  In an outage during a match, the CDN served the rehearsal's ended playlist.
- **Cause:** Origins compared their four newest segments, which after 8 s without an encoder are gaps everywhere.
- **Fix:** They compare the four segments up to the newest that any of them has. Across timelines, an ended playlist yields to one with later media.
- **Cost:** About 5 bytes in a pong between origins.
- **Tests:** `outage_at_every_origin_does_not_hide_an_earlier_deficit`, `ended_playlist_yields_to_a_next_broadcast_that_has_an_outage`.
