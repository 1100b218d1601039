# A reconnect cleared a still picture, lost sound and damage

- **Found by:** a developer, which is a model, from the documents.
- **Symptom:** A frozen or silent encoder that reconnected was healthy for good, and so was its feed after a restart of the
  publisher. A main publisher with a higher priority then took the broadcast back from an intact standby.
- **Cause:** The monitor started anew with each connection, and a still image or silence counted only after motion or audible sound.
- **Fix:** The history of the content outlasts a connection. In a live feed, a still image and a silent audio track count from
  the start. A feed that has never had an audio track stays healthy, and so does a silent file.
- **Rejected:** Lowering only the rank of a feed that has never been audible. `/health` would still pass a frozen encoder.
- **Cost:** A live holding graphic or a deliberately silent track fails `/health` after 10 s, also before kick-off. The broadcast continues
  unless a standby is healthier. After audible sound, an encoder without an audio track stays unhealthy until the publisher restarts.
- **Test:** `lost_sound_is_still_a_fault_after_a_reconnect`, `still_image_is_a_fault_through_reconnects`, `damage_is_a_fault_through_reconnects`,
  `still_image_from_the_start_is_a_fault`, `silence_from_the_start_is_a_fault_only_in_the_audio_track_of_a_live_feed`
