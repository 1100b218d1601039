# A publisher behind over 1.5 s of round trip reported `unreachable`

Shown by a developer, which is a model, on whole peers in virtual time.

- **Symptom:** After its round trip had risen to 1.6 or 2 s, a publisher was `unreachable` and unhealthy while viewers played all layers.
  One that starts behind such a path never signs.
- **Cause:** An answer counts for 1.5 s after its status was sent, so that no decision rests on one that has waited in a paused process.
- **Fix:** The phase is `live` while recently received answers report the publisher's running epoch, whatever their round trip.
- **Open:** Such a publisher cannot start or take over. With a limit of 3 s it started at round trips of up to 2.6 s, but 3 of 89 tests of publishers
  failed, all on ends: the limit also bounds the error of an end's age. A rise to 2.6 s costs most chunks with either limit.
- **Second attempt, not kept:** Only the election accepted round trips of up to 3 s, at the publisher and at the origin. The publisher then started, the tests of
  elections and ends passed, and 18,000 random schedules had no new failure. But an answer that has waited 3 s in a paused process could then start an epoch,
  a standby behind a queue of 2 s could take over, and the margins of an end's age still assume 1.5 s. No test covers these, and a false end is worse.
- **Cost:** `unreachable` comes one round trip later.
- **Tests:** `publisher_whose_chunks_arrive_stays_live_behind_a_round_trip_of_2_s`, and `publisher_starts_behind_a_round_trip_of_2_s`, which is expected to fail.
