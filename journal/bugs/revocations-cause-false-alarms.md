# A bulk revocation made the live publisher seem down

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** with ten origins and 40,000 revocations, its reports were up to 5.5 s old.
- **Cause:** a session's outbox holds one datagram. The loop queued reports after an update of the tokens and before it sent,
  so they were dropped whenever the two met.
- **Fix:** the loop sends what is due before it queues reports.
- **Cost:** one more round of sending per payload, twice a second.
- **Test:** `report_is_sent_although_an_earlier_message_of_the_iteration_fills_the_outbox`.
