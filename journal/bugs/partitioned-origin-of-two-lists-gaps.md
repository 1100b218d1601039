# One of two origins that lost all UDP listed gaps indefinitely

- **Found by** a tester (a model), on real processes behind nginx.
- **Symptom:** After 40 s the CDN still served only gaps from its first origin, while the second had every segment.
- **Cause:** The origin assumed that the only other origin had failed with the publisher's host. Both cases silence the same servers.
- **Fix:** The assumption needs evidence that UDP works: a packet of any session within 15 s. Overlay viewers supply it.
- **Rejected without a trial:** 503 at once, since players stop at an error and a restarted publisher returns within seconds.
- **Cost:** The CDN fails over after 15 s. If the publisher and the other origin fail together, and this one has no viewer over UDP, it answers 503
  from 15 s until a publisher reports.
- **Test:** `origin_of_two_that_receives_no_udp_is_isolated`.
