# A slow disk blocked an origin's event loop

Found by a tester, which is a model, on real processes (`slow_disk_loses_last_chunks.py`).

**Symptom.** With 2 s per fsync, viewers skipped the last chunks. With 60 s (`hanging_disk_freezes_origin.py`), an
origin served nothing and ignored SIGTERM.

**Cause.** The end file was synced on the event loop.

**Fix.** A thread writes the file, and the loop only exchanges revisions with it. An exit waits for it for at most 4 s.

**Cost.** One thread for each origin.

**Test.** `origin_serves_and_exits_while_its_end_file_blocks`.
