# Revocations and claims did not pass between origins

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** With split publishers, or none, a revoked token played at another origin, and one token played twice.
- **Cause:** Ledgers were replicated only over the sessions with a publisher.
- **Fix:** They are also replicated over the sessions between origins. An origin that starts, or was cut off, admits no further device until the servers that it reaches have sent their revocations, for at most 2 s. A first version held back every viewer while the transfer made progress, and a tester showed that 40,000 revocations then cost the audience 29 s.
- **Cost:** Each origin holds the claims of all. A starting origin answers viewers about one round trip later. The wire format changed.
- **Test:** `origins_without_a_publisher_share_revocations_and_order_claims_by_the_devices_starts`, `synchronization_waits_for_each_first_server_for_a_bounded_time`.
