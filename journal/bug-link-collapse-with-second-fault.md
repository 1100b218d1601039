# A link collapse with an address change takes over 3 s

Known from earlier runs. A tester, which is a model, reproduced it on real processes at 5b53e60.

- **Symptom:** Relays fell to 400 kbit/s down and 200 up. 7 of the 18 that changed their address 1 s later had a gap of 3.0 to 4.0 s, and none of the other 18.
- **Cause:** The full queue alone takes 2.3 to 2.9 s ([Collapsed relays](collapsed-relays.md)). By inference, the validation of the new address waits in the same queues.
- **Fix:** Open. No further fix was attempted. [Base recovery](base-recovery.md) has the earlier attempts.
- **Test:** `promise_3_holds_after_a_collapse_with_an_address_change`, in the simulator, expected to fail.
