# A restart of the ingest process switched the program

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** Program 1 replaced program 2 after the process was killed.
- **Cause:** Only that process knew the selection.
- **Fix:** It reports the selection, and the publisher passes it to the next process. A new connection keeps it if it
  declares the same programs.
- **Cost:** An encoder that reconnects with the selected stream declared but empty has a fault, where another stream
  used to play.
- **Test:** `next_process_continues_the_reported_selection`
