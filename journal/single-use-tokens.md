# One device per token

## Problem

Four viewers played on one token, and a leaked token stayed valid until it expired. Origins share no database, a viewer
changes its origin every two minutes, and most media comes from other viewers, so closing a session at one origin stops nothing.

## Options

Only the last was built. The others' figures are calculated for 40,000 viewers on ten origins.

| Option | Cost | Why not |
|---|---|---|
| Leases of 5 s that origins sign and neighbours verify | 800 signatures a second per origin | It fails closed: a viewer that reaches no origin for 5 s loses its working relays. |
| A home origin per token, by hash | A second origin session per viewer | Every origin loss needs a failover rule, and relays still learn nothing. |
| Flooding the refused devices down the trees | If 10 % restart, 64 kB at every viewer and at each join | A viewer's state grows with the audience. |
| Claims replicated through the publishers, and relays that ask their origin | With 20 neighbours, 1.3 kbit/s per viewer and 40,000 checked devices a second per origin | Chosen. |

The publishers already have a session with every origin, and without one there is no media to protect.

## Decisions

- **The viewer repeats one claim time.** If each origin stamped a claim itself, two devices that start within a round trip could each lose at one
  origin, and both would stop. The time of the first pong gives all servers one order, and needs no clock at the viewer.
- **A device that the ledger does not know is not refused at relays.** Refusing it would stop modified clients that avoid the origins, but any
  lag of the replication would then cut honest viewers off. At 26 claims per round trip, 4,000 joins take 8 s over 50 ms.
- **Only conflicts return to the origins.** Sending every claim to all ten would take the publisher's uplink at kick-off.
- **A displaced process does not exit.** A service manager would restart it, and two devices would displace each other in turn.

## Results

With real processes and three origins on loopback, on a busy host: `displaced` after 173 ms, `revoked` after 134 ms, and after 228 ms when the
request followed the kill of the live publisher. Of four viewers that started together at different origins, one played.
