# systemd's start limit would leave a service stopped

- **Found by** a tester, which is a model, by reading the unit.
- **Symptom:** none was observed: systemd was not run. By its defaults, a service stays stopped after five starts in 10 s.
- **Cause:** `RestartSec=1` reaches that limit if a fault lasts 5 s.
- **Fix:** `StartLimitIntervalSec=0`.
- **Cost:** a wrong configuration is retried every second.
- **Test:** `units_restart_after_any_number_of_failures`, which reads the unit.
