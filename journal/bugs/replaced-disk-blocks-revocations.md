# No revocation is saved after a failed disk is replaced

Found by a tester, which is a model, on real processes at ef10c69. 5b53e60 does not have it.

- **Symptom:** With a new disk mounted under a running server, each revocation got 500, and the restart lost the list.
- **Cause:** The server keeps a replaced file open in case a copy still writes to it, and its read error aborted every save.
- **Fix:** An unreadable replaced file contributes nothing.
- **Test:** `unreadable_replaced_file_does_not_prevent_a_save`.
