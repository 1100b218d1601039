# A half-loaded origin refused browsers the base layer

Found by a tester, which is a model, on real processes at 0fb011e.

- **Symptom:** At a load of 0.55 to 0.67, pages had one layer or no picture, while 100 native viewers played five. No viewer relayed.
- **Cause:** The [reserve for introductions](browsers-saturate-origin.md) also excluded sessions that had no other supplier, and only WebRTC sessions were shed.
- **Fix:** A session gets the base layer from an age of 2 s up to a load of 0.8, and enhancements from 8 s up to 0.7. Shedding takes the least valuable enhancements of any session.
- **Test:** `session_without_another_supplier_is_served_while_the_load_permits`.

| Variant, on 12 seeds of `browsers-on-a-saturated-origin` | Efficiency | Violators of promise 3 | Of promise 4 |
|---|---|---|---|
| Before | 0.60 | 18 | 103 |
| Limits only for the first 2.5 s of a session | 0.25 | 54 | 480 |
| The base layer at any load after 2 s | 0.47 | 37 | 250 |
| **The fix** | 0.60 | 17 | 163 |
