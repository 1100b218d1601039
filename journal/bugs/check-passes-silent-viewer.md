# Promise 2 held for a viewer that never reported a chunk

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** a viewer that hung before its first line broke only promise 3.
- **Cause:** silence was measured from the last line, and it had none.
- **Fix:** an eligible viewer's first line is due after 5 s plus the playout delay. One without a live path knows no chunk
  number.
- **Cost:** none.
- **Test:** `viewer_without_any_line_breaks_promise_2_unless_it_has_no_live_path`.
