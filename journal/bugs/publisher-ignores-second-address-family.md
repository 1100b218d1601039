# A publisher waits 5 s before it tries an origin's second address

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** IPv4 failed at a dual-stack publisher, and every viewer had a gap of 5.2 s.
- **Cause:** Other addresses were probed only until a session was established.
- **Fix:** They are also probed after 1.5 s of silence, and one that answers replaces the session.
- **Test:** `feed_returns_within_2_s_at_a_second_address_when_the_first_fails`.
