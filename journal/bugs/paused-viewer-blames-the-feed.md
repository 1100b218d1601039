# A viewer whose machine has paused blames the feed (open)

Found by a tester, which is a model, in three of three audits of real processes at c936ea9.

- **Symptom:** After its virtual machine resumed, a viewer reported one to seven skips as `no_feed`, for chunks that had been published. In three of four
  cases, the broadcast had ended and every origin had restarted during the pause.
- **Cause (from the code):** The viewer's clock omits the pause, and a restarted origin without a feed has no clock that corrects it. The viewer applies the
  origin's present state to the chunks that it missed. The fourth case, a pause of 4 s just after a takeover, was not traced.
- **Fix:** None was tried.
- **Test:** `viewer_whose_host_pauses_does_not_blame_the_feed`, which is expected to fail.
