# An `http_host` with a space or a port never matched

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** the node started, and scrapes by that name got 403.
- **Cause:** the value was neither trimmed nor validated.
- **Fix:** padding and a port are dropped. A URL, a wildcard or a name with an inner space is an error.
- **Cost:** such a value, which never matched, now stops the start.
- **Test:** `http_host_admits_a_padded_name_or_one_with_a_port_and_refuses_a_url`.
