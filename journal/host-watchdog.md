# The watchdog and the standby in a swarm

## Problem
`check` could read `host_stalls.csv`, but no runner wrote it, and no scenario could express a publisher takeover.

## The watchdog
A thread of the runner would be late whenever the peers overload the host, and so would excuse overload. The watchdog is a process at the
highest real-time priority with locked memory. In 150 s on a host at 100 % CPU, it recorded only the one freeze that `SIGSTOP` caused,
as 0.401 s for 0.4 s. Without the privileges it does not run at a lower priority: the run then gets no allowance.

## The standby
Restarting the one publisher would have tested a restart, with a new handshake, and not the election. So the standby is a second process
on a link of its own. It has the scenario's layer rates, as a real standby has its own, and the records show the return to them.
With 30 viewers, the longest base-layer gap at a takeover was 1.02 s in the simulator and 1.07 s on real processes.
