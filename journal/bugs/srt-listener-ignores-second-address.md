# An SRT listener on 0.0.0.0 is unreachable at a second address

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The handshake of the caller times out.
- **Cause:** The libsrt 1.5.1 of Debian does not set the source address of its answer.
- **Fix:** A plain socket holds the wildcard address and reads each datagram's destination. The first one to a local address starts a
  libsrt listener on it, to which the kernel passes the later ones.
- **Rejected:** A listener for each interface address misses 127.0.0.2 and needs polling for a floating address. Relaying the datagrams
  to libsrt copies the whole feed and hides the caller's address.
- **Cost:** The first call to each address loses one handshake packet, which libsrt repeats after 250 ms. At most 16 addresses have
  a listener at a time.
- **Test:** `wildcard_srt_listener_accepts_a_call_to_a_second_address`
