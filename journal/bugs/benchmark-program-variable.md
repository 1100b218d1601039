# The benchmarks' variable was also that of `publish --program`

- **Found by** a developer, which is a model.
- **Symptom:** with `TOLLBRIDGE_PROGRAM` exported as a path, `publish` refused to start.
- **Cause:** one name had two meanings.
- **Fix:** the benchmarks and the player's tests read `TOLLBRIDGE_EXECUTABLE`, and no longer unset a variable.
- **Cost:** none.
- **Test:** none of its own.
