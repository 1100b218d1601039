# Pages with a neighbour never used the WebSocket

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** With UDP to the origins blocked, no page played for 55 s.
- **Cause:** A starved neighbour's keepalives counted as an answer over UDP.
- **Fix:** Only an origin or a new verified chunk counts. A page that neighbours still feed stays on WebRTC. The pages of the
  script played again after 6.9 s.
- **Cost:** None.
- **Test:** `datagrams_of_a_viewer_without_media_do_not_prevent_the_websocket`,
  `page_that_receives_chunks_stays_on_webrtc_without_an_origin`.
