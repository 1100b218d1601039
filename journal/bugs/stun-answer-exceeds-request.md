# A STUN answer is larger than its request

- **Found by** a developer (a model), from the code.
- **Symptom:** An origin answers a binding request of 20 bytes with 32, or 44 over IPv6, to an address that it has not verified.
- **Cause:** The answer is the request's header plus the address (RFC 8489), and a page cannot pad its browser's request.
- **Open:** No fix was built. Without answers, browsers behind NATs learn no address to offer each other. Answers only to hosts that have a
  session would do the same to pages behind a proxy, with two address families, or behind a NAT with several addresses.
- **Test:** `stun_answer_is_no_larger_than_its_request`, an expected failure.
