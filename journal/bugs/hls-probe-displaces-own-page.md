# A page displaced itself with a refused HLS request

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** The only device showed "Your ticket is in use on another device" after a 503.
- **Cause:** The origin recorded the claim before it checked whether it could answer.
- **Fix:** The claim is the last step of the request.
- **Cost:** One more call to the event loop for each playlist with a token.
- **Test:** `refused_playlist_request_displaces_no_device`.
