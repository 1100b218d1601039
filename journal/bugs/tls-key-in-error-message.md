# An error printed the TLS private key

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** A key file without line breaks appeared in the error as decimal bytes.
- **Cause:** The PEM parser's error holds the line.
- **Fix:** Each kind of parser error maps to a fixed text. A byte order mark is accepted, and the reload has left the thread that serves WebSockets.
- **Cost:** None.
- **Test:** `pem_file_without_line_breaks_is_not_printed`.
