# `--program` broadcast another program

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** With `--program 2`, program 7 played once the feed had only that one, on the same PIDs.
- **Cause:** A PAT that removed the last followed program did not count as a change, so the demuxer kept its PIDs. The
  program was checked only at the start.
- **Fix:** The removal is a change, and each change waits for the program, or refuses the feed after 2 s.
- **Cost:** None.
- **Test:** `named_program_is_refused_once_another_has_its_pids`
