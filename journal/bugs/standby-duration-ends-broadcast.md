# A standby's `--duration` ended the match

Found by a tester, which is a model, on real processes (`standby_duration_ends_broadcast.py`).

**Symptom.** It expired while the encoder of the main publisher was disconnected, and everything exited.

**Cause.** A publisher counted as a standby only while a rival was live at that instant.

**Fix.** The end of a source ends the broadcast only at the publisher that signed last, or at the only publisher before
the first chunk.

Refusing `POST /end` at another publisher while that one still ran was tried too, and undone. Once the encoder has stopped, every publisher
is `stalled`, and none shows that it signed last. The released version answered 202, the request has no other meaning, and
`hls_playlist_lost_after_end.py` relies on it. `any_publisher_accepts_the_end_while_none_is_live` tests that.

**Cost.** See [the restarted publisher](restarted-publisher-duration-never-ends.md).

**Test.** `standby_does_not_end_the_broadcast_in_an_outage`.
