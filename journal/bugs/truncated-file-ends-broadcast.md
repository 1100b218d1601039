# A truncated file ended the broadcast

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The viewers and a standby with the whole file exited with 0 after a quarter of it.
- **Cause:** The truncation was only logged.
- **Fix:** It is an error of the source, which follows the buffered media.
- **Cost:** A recording that ends within a packet no longer ends the broadcast.
- **Test:** `truncated_file_plays_and_then_fails`
