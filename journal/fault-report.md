# Whom a fault hit

The report marked faults on its charts, and left their effect to the eye. The records hold no cause for a drop, and released
records must still open, so the effect is derived from playback and the timeline. Figures are from the simulator:
`relay-loss.toml` with 150 viewers.

| A viewer is hit if it falls below | Hit by each of the first five faults after the churn's start | Time to recover |
|---|---|---|
| Its lowest layer of the previous 5 s | 7, 3, 8, 8, 10 | 15 s to never |
| That, and what its own downlink holds | 0, 0, 0, 0, 1 | 16 s for the one |

The first rule blamed the crash of one relay for the ordinary swings of mobile downlinks. The second is used, except for
faults that change links, whose point is the lower downlink. Overlapping faults still share their effects.
