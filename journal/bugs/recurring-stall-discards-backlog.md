# Every stall of 1 s discarded its backlog

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** Each stall omitted 25 to 30 pictures, and the jitter buffer never grew.
- **Cause:** The new underrun for an omission also cleared the measured lateness, as the start of a feed does.
- **Fix:** That underrun keeps it.
- **Cost:** None.
- **Test:** `recurring_stall_omits_pictures_only_the_first_time`
