# After a join into open GOPs, HLG outlasted its end

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** A publisher that had joined a running feed tone-mapped the SDR that followed HLG, with `/health` at 200.
- **Cause:** The decoder's header was recorded at its first IDR picture. With open GOPs, that picture is the change itself.
- **Fix:** A decoder that started within a sequence is replaced at the first IDR or BLA picture.
- **Cost:** One more start of a decoder after a join, which loses no picture.
- **Test:** `alternative_transfer_ends_after_a_join_into_open_groups_of_pictures`
