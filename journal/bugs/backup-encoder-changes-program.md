# A backup encoder changed the program of the main multiplex

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** After a backup with program 1, a multiplex of programs 10 and 1 played 1.
- **Cause:** The fix that keeps a selection across connections kept it for any sender with that number.
- **Fix:** It is kept only if the list of programs is the same.
- **Cost:** None.
- **Test:** `new_connection_keeps_the_selection_only_with_the_same_programs`
