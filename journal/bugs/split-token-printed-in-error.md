# An error printed most of a token

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** The part of an unquoted token after a space was printed as an unexpected argument.
- **Cause:** The redaction needed the token's prefix.
- **Fix:** It also finds tokens and keys across the arguments, and replaces each part.
- **Cost:** None.
- **Test:** `token_that_a_space_has_split_is_not_printed`.
