# Pacing never ended on a reordering link

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After one short outage, viewers played one to three layers for minutes.
- **Cause:** Reports counted reordered packets as lost, so the overflow detector kept lowering the rate.
- **Fix:** Reports omit the packets that reordering may still deliver. The trial of the next layer is the general exit.
- **Cost:** Reordering paths report too little loss.
- **Test:** `reordered_packets_are_not_reported_as_lost`, `all_layers_return_after_an_outage_on_a_longer_or_reordering_route`.
