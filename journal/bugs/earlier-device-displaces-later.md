# The earlier device took the token

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** A device that started without a network displaced a later one when its network returned.
- **Cause:** The claim had the time of the first answer from an origin.
- **Fix:** The viewer subtracts its uptime.
- **Cost:** None.
- **Test:** `origins_without_a_publisher_share_revocations_and_order_claims_by_the_devices_starts`.
