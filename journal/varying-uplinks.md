# Uplinks that vary, or that another flow shares

Neither problem is solved, and the core has none of these changes.

Simulator figures are the mean efficiency of generated audiences 1, 5 and 7 at 200 viewers, cut to 60 s, with a join over 8 s and no
other event. "Real" is `--real-links` on one seed each, and "plain" is without it on two. So few runs do not resolve 0.005.

## Cellular relays

In audience 5 at 300 viewers, cellular traces are 39 % of the uplink, and pushes use a third of it. My guess was that the estimate
and the shedding follow each dip. The prototypes called a link varying after repeated drops of its estimate by a quarter.

| On a varying link | Real | Parent changes a minute |
|---|---|---|
| No change | 0.733 | 38 |
| Admit 0.6 of the mean estimate | 0.730 | 32 |
| Admit 1.3 of it, and shed at twice | 0.720 | 40 |
| Admit 0.9 of it, with 100 ms more queue | 0.735 | 38 |
| The same, with 20 ms more noise, a fast drift and no ceiling in the filter | 0.735 | 40 |
| The longer queue and the noise alone | 0.736 | 38 |

The guess was wrong. Half or more of the cellular uplink belongs to relays that are not in demand. A trace of audience 1 suggests two reasons:

- **Symmetric NATs.** 43 % of its cellular viewers reach only open peers, and relays behind such NATs are in demand for a fifth of the time or less.
- **The relay's own downlink.** Each dip pauses layers, and their children are revoked. Relays behind cone NATs whose estimate drops often
  offered 4 to 5 stripes on average, against 9.5 for the others.

| On every relay, from a later baseline | Real |
|---|---|
| No change | 0.737 |
| A paused stripe loses its children at once | 0.732 |
| It keeps them up to a lag of 2 s | 0.729 |
| It also takes new ones | 0.736 |
| The same, admitting 0.75 of a varying link's mean estimate, with 60 ms more queue | 0.735 |
| One idle neighbour counts as up to four stripes for top-layer pulls | 0.738 |

Not tried: letting a viewer add a layer from pulls alone, and letting a relay fetch the stripes that it forwards before those that it only plays.

## A TCP upload behind 40 ms of queue

A full queue of 40 ms delays packets little more than the pacer does. The estimate falls to half at once, and takes 20 s more to reach an eighth.
Real runs are the last case of `benches/kernel-shaper`, in a development build, several at once on a busy host. The target is 90 %.

| Change | Share that TCP keeps, % | Plain | Real |
|---|---|---|---|
| None | 81 | 0.931 | 0.737 |
| A shorter pacer queue below 0.6 of the peak estimate | 77 | 0.928 | |
| A constant offset of at most 2 ms in the model | 78 | 0.934 | |
| Detector, which one delay below 10 ms resets | 87, 92, 93, 94 | 0.926 | 0.726 |
| The same, on delays less the jitter and the path's assumed delay | 77, 80, 92, 93, 95 | 0.931 | 0.731 |
| Detector, which eight delays below 10 ms in a row end | 92, 94, 94, 95, 95, 96 | 0.852 | 0.671 |
| Detector, which four short or predicted delays in a row end | 72, 89, 93, 93, 95, 95 | 0.927 | 0.725 |

The *detector* fires when a queue has stood for 1.2 s, the estimate has meanwhile fallen to 0.7, and delays still exceed their predictions
by 5 ms. The budget then halves every 400 ms, down to a sixteenth. Its last form is the commit "Leave an uplink with a short queue to a
competing upload", which the next commit takes out.

The simulated audiences have no competing flow, so every detection there is false. The only form that met the target in every run
holds those too long. A detector probably needs a second sign, such as the losses of a full queue.
