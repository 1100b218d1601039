# One host locks other viewers out of a node

Listed as a limit at 5b53e60, and shown in a test by a developer, which is a model.

- **Symptom:** With many keys, one host filled the session table or used the whole handshake rate.
- **Cause:** No limit counted by address, because a large NAT has many viewers.
- **Fix:** An address leaves one session free for each four that it holds. An address without a recent handshake may exceed the burst by
  a sixteenth, so it finds a token while another keeps the bucket empty. A NAT alone still gets the whole rate.
- **Incomplete at first:** Four addresses together still filled the table. A new address now evicts a session of the largest address in a sample
  of 32, if that has at least four. It needs a cookie, so a forged source evicts nothing. An index by count was rejected for its memory in every node.
- **Cost:** In a full table, viewers of a large NAT can lose their session to new addresses.
- **Not covered:** [Base bids from many keys](one-host-takes-base-layers.md).
- **Test:** `keys_of_one_host_leave_a_session_for_another_host`, `keys_of_a_few_hosts_leave_a_session_for_another_host`, `flood_of_one_address_leaves_an_admission_for_another`.
