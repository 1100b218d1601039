# Viewers never stopped if the origins stopped right after `POST /end`

Found by a tester, which is a model, on real processes.

**Symptom.** After the 202, the operator sent SIGTERM to the origins, with the publisher or during its buffered input. Every viewer stayed `unreachable`.

**Cause.** The 202 precedes the last chunk. A draining origin answered no ping, so viewers never learned of the end. One that knew of it still waited for an
origin to announce the last chunk.

**Fix.** A draining origin answers pings while an end is open, and for 3 s after. It does not exit early in that time: at first one without children did, and a second
tester's viewers, which waited for the first chunk, never stopped. A viewer that knows of the end stops 10 s after the last chunk that it knows or has played.
That exceeds the 8 s of input that SRT can buffer. The timeout alone did not fix the tester's case.

**Cost.** Such a viewer reports up to 10 s of skips for chunks that were never signed. If every origin is killed before a viewer's next ping, within 2 s, that viewer
learns of the end only when an origin returns. On real processes, 7 of 8 viewers still waited after 20 s, and exited within 3.5 s of the origins' restart.
`viewers_end_if_every_origin_is_killed_right_after_the_confirmation` is expected to fail.

**Tests.** `viewers_end_if_the_origins_drain_right_after_the_confirmation` and `viewers_end_if_every_server_stops_before_the_last_chunk`.
