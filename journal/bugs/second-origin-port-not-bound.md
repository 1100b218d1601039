# An origin bound only the port of its first address

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** with `--origin '127.0.0.1:17800,[::1]:17801'`, a viewer with only IPv6 was `unreachable`, and nothing said why.
- **Cause:** a node has one socket, and `keygen` accepted any ports.
- **Fix:** `keygen` refuses different ports for one origin. A stored descriptor still opens, and its origin names the address to
  forward.
- **Cost:** such a command line must now use one port.
- **Tests:** a case of the usage errors in `crates/tollbridge/tests/cli/files.rs`.
