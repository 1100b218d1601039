# A resumed origin reports the publishers of the previous broadcast as down

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** An origin's virtual machine was paused across an end. `publisher_down` then lasted for the whole next broadcast.
- **Cause:** Its clock had stopped, so it forwarded its last reports as current. It had also never been in the phase `ended`.
- **Fix:** A publisher is expected only once its reported uptime has grown, and a new end's number retires the publishers whose reports have a lower one.
- **Test:** `origin_that_was_paused_across_an_end_reports_no_former_publisher`.
