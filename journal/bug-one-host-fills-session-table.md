# One host locks other viewers out of a node

Listed as a limit at 5b53e60, and shown in a test by a developer, which is a model.

- **Symptom:** With many keys, one host filled the session table or used the whole handshake rate.
- **Cause:** No limit counted by address, because a large NAT has many viewers.
- **Fix:** An address leaves one session free for each four that it holds. An address without a recent handshake may exceed the burst by
  a sixteenth, so it finds a token while another keeps the bucket empty. A NAT alone still gets the whole rate.
- **Open:** A few addresses together still fill the table. Base bids of the highest value from many keys still take an origin's uplink,
  unless the stream has tokens.
- **Test:** `keys_of_one_host_leave_a_session_for_another_host`, `flood_of_one_address_leaves_an_admission_for_another`.
