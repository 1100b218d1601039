# An SRT listener on 0.0.0.0 is unreachable at a second address

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The handshake of the caller times out.
- **Cause:** The libsrt 1.5.1 of Debian does not set the source address of its answer.
- **Fix:** Open, and not attempted. It needs one listener for each address of the host, or a libsrt that uses
  `IP_PKTINFO`. A `--source` with that address avoids it.
- **Cost:** None.
- **Test:** `wildcard_srt_listener_accepts_a_call_to_a_second_address`, which is expected to fail
