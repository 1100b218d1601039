# Pages did not return from the WebSocket

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** Up to half of the IPv4 pages of a dual-stack origin stayed on the WebSocket.
- **Cause:** The test of UDP dialled the address that named the WebSocket, which could be the IPv6 one.
- **Fix:** It dials every address of that origin.
- **Cost:** One connection for each address in a test.
- **Test:** `udp_test_dials_every_address_of_an_origin`.
