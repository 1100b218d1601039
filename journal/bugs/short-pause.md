# A pause of 600 ms skips chunks that the viewer holds (open)

Found by a developer (a model), on oversubscribed virtual machines.

- **Cause.** Playout skips every chunk that is over 250 ms overdue. The skip then costs the picture until the next keyframe.
- **Attempt.** Playing a held chunk up to 1 s late passed the test. It was undone, because the stream format promises that a chunk which is over 250 ms overdue is a `suspended` skip, and a player could get five late chunks at once.
- **Test.** `pause_of_600_ms_costs_no_chunk`, which is expected to fail.
