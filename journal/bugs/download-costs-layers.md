# A download that queues for over 400 ms costs layers

Found by a tester (a model). It came with the fix for two viewers on one link.

- **Cause:** A viewer yielded down to a third of the capacity estimate. Beside another flow, that estimate follows the received rate,
  so each drop caused the next.
- **Fix:** The share refers to the capacity that was measured before the queue. It is two thirds up to 900 ms, unless a cap applies already.
- **Result:** `download-behind-2-s-buffer`, 12 seeds: 210 to 69 violators of promise 4, with a first share of 0.6.
- **Tried:** Without the third under a cap, two viewers on one link skipped in one seed of eight.
- **Test:** `viewer_keeps_its_half_of_a_link_with_600_ms_of_buffer_after_a_download_has_started`.
- **Open:** The download's start pauses layers before the flow is detected, and the receive window fetches that backlog too slowly.
  Behind 2 s, a round trip leaves no time to repair the packets that each overflow drops.
