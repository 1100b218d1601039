# A pause of 600 ms skipped chunks that the viewer held

Found by a developer (a model), on oversubscribed virtual machines.

- **Cause.** Playout skipped every chunk that was over 250 ms overdue. The skip then cost the picture until the next keyframe.
- **Fix.** Once playback has started, a held chunk plays if it is up to 1 s overdue. The store already kept 1.2 s of due chunks.
- **Test.** `pause_of_600_ms_costs_no_chunk`, which was an expected failure. The playout's property test has the new bound.
- **Cost.** A player can get five late chunks at once. `check` is unchanged, and still gives no credit for a chunk that is over 300 ms late.
