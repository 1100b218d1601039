# WebRTC's own packets bypassed `--max-upload`

Listed as a limit at 5b53e60, and shown in a test by a developer (a model).

- **Symptom:** Answers to connectivity checks, handshakes and SCTP's acknowledgements left beyond any limit.
- **Cause:** The peer counted only its own datagrams.
- **Fix:** The transport reports those packets to the peer's limit and quota. It drops them beyond a third of the limit for open channels, and an eighth for the rest.
- **Rejected without a trial:** counting them without the shares. Acknowledging 4.5 Mbit/s takes about 190 kbit/s, so a viewer with a lower limit
  could have sent no bid, and anybody's checks would have taken an origin's limit.
- **Cost:** Such a viewer's browser parents get fewer acknowledgements, and send less.
- **Tests:** `answers_to_connectivity_checks_stay_within_the_upload_limit`, `floods_take_under_half_of_the_limit_and_displace_no_other_class`.
