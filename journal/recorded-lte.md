# Recorded LTE links on real processes

## Problem

The target is 0.95 of the reference rate on average and 0.80 at worst, with almost no avoidable skip. At `e0f7f4a`, one run per trace and
relay count already met it, with 0.97 and 0.83. In a simulated run of the worst trace, a fade dropped two layers, each drop doubled the backoff, and the viewer
then stayed at three layers for 4 s on a link of over 4 Mbit/s.

## Options

Simulator, one viewer and an origin, at ten offsets of the worst trace and on twelve generated traces.

| Change, alone | att-lte-driving-2016 | Generated |
|---|---|---|
| None | 0.875 | 0.999 |
| **No longer backoff for a layer that was paused** | 0.891 | 1.005 |
| A second drop on chunks from before the first | 0.850 | 0.996 |
| Trials after 1 s on a changed link | 0.861 | 1.001 |
| No upgrade margin | 0.876 | 1.005 |
| Credit of 1 s | 0.890, with three times the skips | 1.001 |
| A new layer starts up to `0.7 H` back | 0.862 | 1.011 |
| A window of 150 ms more than a round trip | 0.892 | 1.007 |
| The received rate always bounds the estimate | 0.851 | 1.000 |
| A pause after 500 ms of silence | 0.858 | 1.005 |

A still larger window gave generated audiences more switches and no gain, so only the backoff changed. That change is part of `1d0470f`,
and [not in the core](bulk-uploads.md#why-it-is-not-in-the-core).

## Result

One real viewer, from seconds 0, 30 and 100 of each trace, with the changes for [bulk uploads](bulk-uploads.md). † exceeds the limit on skips.

| Trace | 8 relays | At `e71ec7e` | Origin only | At `e71ec7e` |
|---|---|---|---|---|
| att-lte-driving-2016 | 0.86, 0.87, 0.84 | 0.48†, 0.65†, 0.55 | 0.85, 0.86, 0.87 | 0.40, 0.58, 0.45 |
| verizon-lte-short | 1.01, 1.03, 1.01 | 0.75, 0.66, 0.75 | 1.03, 1.02, 0.99 | 0.66, 0.68, 0.78 |
| verizon-lte-driving-600s | 1.00, 1.00, 1.00 | 0.71†, 0.72, 0.83 | 1.03, 1.01, 0.99 | 0.71†, 0.79†, 0.88 |
| tmobile-lte-driving | 1.01, 1.01, 1.01 | 0.97, 0.97, 0.98 | 1.02, 1.01, 1.01 | 0.90, 0.93, 0.87 |

Generated traces 6001 to 6004, which no tuning used, give 0.92 to 1.03 with a mean of 0.98. Trace 6001 exceeds the limit on skips in three
of six runs, with 6 against 5. At `e0f7f4a`, its six runs had at most 4. The cause was not traced.
