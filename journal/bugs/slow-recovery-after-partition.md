# Viewers regain their layers too slowly after a partition

- **Found by:** a developer (a model), in the simulator, by appending a steady period to the scenarios that had none.
- **Symptom:** In `partition-stale-offers` with 100 viewers, 2 to 13 viewers of the side that lacked uplink are two to four layers
  below their fair layer 33 s after the heal. That breaks promise 4 on 13 of 16 seeds at 401abfc, and on 3 of 8 at 3cbfc91. Without the
  partition, one viewer in eight seeds does.
- **Cause:** An origin introduces only its own viewers, and a viewer kept its primary origin for two minutes. After the heal, that side's
  viewers behind cone NATs knew only each other and the origins that had been cut off with them. 5b53e60 fails on 4 of 8 seeds.
- **Fix:** A viewer that finds no supplier, and is two layers below its downlink, changes its primary origin every 20 s.
  The violators on 12 seeds fell from 68 to 0, and 12 new seeds had none. With 10 s the result was the same.
- **Cost:** In a lasting shortage, up to six times the handshakes: 200 a second at each of ten origins of 40,000 viewers.
- **Test:** `promise_4_holds_after_a_partition`.
