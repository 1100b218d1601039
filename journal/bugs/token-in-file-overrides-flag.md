# The configuration file overrode a flag

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** `token` in the file won over `--token-file`.
- **Cause:** `--token` overrides `--token-file`, whatever the source of each.
- **Fix:** A `--token-file` from a flag or a variable cancels the file's `token`.
- **Cost:** None.
- **Test:** `token_file_flag_overrides_the_token_of_the_configuration_file`.
