# A link failover cut a node on a fixed port off for two minutes

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** with `--listen 0.0.0.0:7400`, a viewer or a publisher resumed 115 to 120 s after its default route had moved.
- **Cause:** the socket took a fixed port for an origin, and sent from the dead link's address for 60 to 120 s.
- **Fix:** the role decides. Only an origin keeps a silent peer's source address for longer than 1 to 2 s.
- **Cost:** a viewer that is reached at a secondary address answers a neighbour from the route's address after 1 to 2 s of
  silence, until that neighbour's next packet.
- **Tests:** `silent_peer_gets_the_source_of_the_route_except_at_an_origin`.
