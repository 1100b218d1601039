# `swarm` found an unwritable `--output` only after the run

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** the whole scenario ran, and then gave exit status 2 and no file.
- **Cause:** the early check was `create_dir_all`, which succeeds for any existing directory.
- **Fix:** it creates the staging directory that the write will need.
- **Cost:** none.
- **Test:** `unwritable_output_directory_is_refused_before_the_run`.
