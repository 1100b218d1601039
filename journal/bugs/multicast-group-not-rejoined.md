# Multicast did not resume on a recreated interface

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The feed stayed absent, while a new socket received it.
- **Cause:** The group was joined once, and a membership ends with its interface.
- **Fix:** A new socket replaces one that has been idle for 3 s.
- **Cost:** None. An IPv6 source that names an interface index still needs that index.
- **Test:** `idle_multicast_source_joins_again_with_a_new_socket`
