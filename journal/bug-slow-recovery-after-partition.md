# Viewers regain their layers too slowly after a partition

- **Found by:** a developer (a model), in the simulator, by appending a steady period to the scenarios that had none.
- **Symptom:** In `partition-stale-offers` with 100 viewers, 2 to 13 viewers of the side that lacked uplink are two to four layers
  below their fair layer 33 s after the heal. That breaks promise 4 on 13 of 16 seeds at 401abfc, and on 3 of 8 at 3cbfc91. Without the
  partition, one viewer in eight seeds does.
- **Cause:** Not established. On seed 1, `check` attributes nearly all of the loss to layers that are not requested, and 5.7 % of the uplink
  is idle while the fair rates need 99 %. One such viewer has 7 to 11 neighbours, down from 17, and sends 23 bids in 38 s.
- **Fix:** Open, and not attempted.
- **Test:** `promise_4_holds_after_a_partition`, which is expected to fail
