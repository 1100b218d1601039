# `check` gave verdicts from absent and empty files

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** no `published.csv` broke promise 1, and an empty `base_gaps.csv` hid every gap.
- **Cause:** a table needed no header, and `Path::exists` made any unreadable optional table an empty one.
- **Fix:** a table needs its header, and our runners' records need the evidence for promises 1 and 2. `run.json` has
  `row_counts`, which also shows a cut between two rows. Only `NotFound` means absent.
- **Cost:** whoever adds or removes rows by hand must update or delete `row_counts`.
- **Test:** `absent_empty_or_truncated_table_is_refused`, `inaccessible_optional_file_is_not_taken_for_an_absent_one`.
