# Firefox keeps memory of closed connections

- **Found by** a developer (a model), in an endurance run: from 600 to 1,274 MiB in two hours and 4,531 connections.
- **Cause, in part:** Firefox's own memory reports of a hidden relay, 15 minutes and 1,300 connections apart, differ by 23 MiB in its socket process and
  30 MiB in the page's process. Nearly all of it is unclassified native heap. That is about 40 kB for each connection, and a quarter of the
  long run's growth. The rest did not appear within 18 minutes.
- **Tried,** with 800 connections within one page, each of which kept 17 kB in both processes: a channel in the page or in the Worker,
  closing the channel first or waiting for its close, one certificate for all connections, and a disposable frame for every 100.
  The objects were collected in each case. A connection that never opens keeps nothing in the socket process.
- **Open:** No use of the API avoids it.
- **Test:** "Firefox frees closed connections" in `web/peer/test/memory.test.js`, expected to fail. It now opens its connections and reads only the socket
  process. The earlier 0.15 MiB for each was mostly the start of a new profile: that page's memory was level after 900 connections.
