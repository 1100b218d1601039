# An upgrade beside running nodes stopped HLS and the next feed

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** after `tollbridge-ingest` was replaced by another version, each new segment got 503, and an encoder's
  reconnection played nothing.
- **Cause:** each child process was started by path, and refuses a parent of another version.
- **Fix:** a node opens the executable at its start, and runs `/proc/self/fd/N`.
- **Cost:** one descriptor. It needs Linux, and the file must be a binary, not a wrapper script. Nodes of earlier releases
  are still affected by an upgrade to this one.
- **Test:** `feed_and_hls_start_after_the_executables_have_been_replaced`.
