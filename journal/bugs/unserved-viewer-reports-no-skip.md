# A viewer that never receives a chunk reports no skip

Known from earlier runs of a developer (a model).

- **Symptom:** A viewer without a first picture reported nothing, however long the feed was live. That breaks promise 2.
- **Cause:** Reports began only at the first playable keyframe.
- **Fix:** Once the origins have answered with a live feed for 2 s and a playout delay, a missing base chunk starts the reports. They are skips
  until a keyframe can start playback. A viewer that starts before the broadcast or in an outage still shows only its phase.
- **Tests:** `viewer_that_never_receives_a_chunk_reports_skips`, `playout_without_a_first_picture_skips_until_a_keyframe_can_start_it`.
- **Cost:** The first line of `/chunks` can be a skip, and such viewers count toward the skip ratio.

A tester (a model) then found that a newcomer which was disconnected before its first skip reported nothing, because only an origin's answer
checked the timeout. Every timer checks it now: `viewer_that_is_disconnected_before_its_first_skip_reports_skips`.
