# A brief stop switched the program

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** Program 2 replaced program 1 permanently when the PMT of program 1 was empty for 1 s.
- **Cause:** The selector knew programs only through their streams.
- **Fix:** It follows the PAT, and remembers the programs that were declared with the selected one. None of those
  replaces it, even if it leaves the PAT. A new number does, also after an overlap of up to 5 s.
- **Cost:** A multiplex that drops the playing program permanently has no feed until it reconnects. The log says why.
- **Test:** `program_that_leaves_the_tables_is_not_replaced_by_a_concurrent_one`,
  `new_pids_and_program_numbers_play_even_after_a_transition`
