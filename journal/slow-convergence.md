# Slow convergence in poor audiences

All figures are from the simulator, on top of `74285ca`. Nothing here is in the code.

## Problem

The worst generated audiences score 0.84 to 0.86, against a target of 0.88. Audience 9026 plays 0.84 of the fair rate at 70 s, and is
still climbing at 150 s, at 0.91. In audiences 115, 134 and 139, the second ten seconds play 0.66 to 0.81, changing links 0.86 to 0.92, and
the end of the steady period 0.95 to 0.96. Between 4 and 7 % of the uplink is idle in whole slots, much of it on 4G.

## Options

The workload is the eight worst of seeds 101 to 140, at 400 viewers with `--no-origin-floor`. That choice biases the first row, so
read 0.900 as no gain. Moves are parent changes per viewer-minute.

| Alone | Quality | Steady | Switches | Moves |
|---|---|---|---|---|
| None | 0.897 | 0.953 | 1.58 | 13.6 |
| a. Forwarding trials four times as often, which end with their success | 0.900 | 0.957 | 1.51 | 13.4 |
| That, and trials for a neighbour's high price too | 0.898 | 0.957 | 1.57 | 13.5 |
| b. A pull starts at 1.2 idle stripes, not 2 | 0.902 | 0.960 | 1.74 | 13.7 |
| At 3 | 0.899 | 0.953 | 1.40 | 13.2 |
| c. Indirect demand counts 0.85, not 0.6 | 0.901 | 0.959 | 1.54 | 13.7 |
| d. The second and third spare slots predict a child | 0.901 | 0.960 | 1.72 | 14.1 |
| A free slot lowers the price three times as fast | 0.898 | 0.954 | 1.48 | 14.2 |
| e. A remainder lowers it at a fifth of the rate | 0.900 | 0.957 | 1.54 | 13.5 |
| f. Three more standbys, chosen by idle uplink | 0.902 | 0.956 | 1.54 | 13.4 |
| g. An idle relay is referred to open viewers | 0.901 | 0.959 | 1.48 | 13.4 |
| A viewer that pays much queries three times as often, and open ones ask open peers | 0.904 | 0.958 | 1.61 | 13.8 |
| A played stripe's premium is 800, not 400 | 0.903 | 0.957 | 1.48 | 13.9 |
| A layer with a starved stripe is dropped early | 0.901 | 0.955 | 1.37 | 12.9 |
| A reservation needs offers for 85 % of its stripes, not 65 % | 0.903 | 0.958 | 1.56 | 13.8 |
| Each recent change costs 100, not 200 | 0.907 | 0.960 | 1.52 | 15.2 |
| That, and a parent's age costs nothing | 0.910 | 0.962 | 1.58 | 15.9 |
| Each costs 40, and the age nothing | 0.912 | 0.966 | 1.55 | 18.2 |
| Recent changes cost nothing once the parent has been expensive for 10 s | 0.907 | 0.964 | 1.59 | 16.4 |

I expected the small gains to add up. Options a to g together, with open viewers asking open peers, scored 0.894 with 2.06 switches.

Only less damping gains clearly, by about 0.01. It takes `herd` at 200 viewers from 19 moves to 23 to 25, above the target of 20, for
at most 0.003 there. A price that has lasted did not tell the two cases apart: `herd` then made 24 to 25 moves. So the damping stays. Moving a
free slot to a viewer that can reach it takes a chain of moves, and the damping sets the speed of each link in that chain.
