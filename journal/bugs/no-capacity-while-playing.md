# Viewers that played every chunk had the phase `no_capacity`

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 5 of 17 viewers had that phase in every sample, without a skip.
- **Cause:** the time without a base parent replaced `live`, although requests delivered the whole base layer.
- **Fix:** a viewer that has played its last chunk stays `live`. The origin's alarm still counts it, as defined: it finds no
  parent.
- **Cost:** none.
- **Tests:** `viewer_that_plays_the_base_layer_from_requests_is_live`.
