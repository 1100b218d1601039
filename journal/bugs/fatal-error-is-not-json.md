# A fatal error was not JSON

Found by a tester, which is a model.

- **Symptom:** With `log_format = "json"`, the last line on standard error was text.
- **Cause:** It is written at any log level, and so bypassed the subscriber.
- **Fix:** It has the format of the log. An error in the command line or the configuration file precedes the choice of format, and stays text.
- **Cost:** None.
- **Test:** `fatal_error_is_a_json_line_in_the_json_log_format`.
