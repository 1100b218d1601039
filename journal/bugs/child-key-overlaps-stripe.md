# Children of sessions from index 65,536 on are filed under another stripe

- **Symptom:** None was seen. It was found by reading, after an origin's capacity had grown to 500,000 sessions.
- **Cause:** The key of the child table had 16 bits for the session index, and the stripe above them. A larger index changed the stripe.
- **Fix:** The key has 32 bits for each.
- **Test:** `indexes_agree_with_a_scan` draws the highest session index too.
