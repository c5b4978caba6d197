# Tiles over both networks

**Problem.** A phone with two networks loaded tiles over one. A prototype that used both took a screen's p99 to 0.73, and the aim was 0.65. The second network is often metered, so the app must ask.

## The shape

| Question | Chosen | Rejected on paper, and why |
| --- | --- | --- |
| How the edge is told | A frame that counts the client's changes of mind | A transport parameter cannot be withdrawn at the cap. Calling both paths *available* hides which one the app prefers, and changes what 0.5.0's edges do |
| The cap | Bulk data leaves the second network at three quarters of it | Using it all would end the rescue of small requests, which is what the second network is chiefly for |
| Who gets a packet | Whichever path's controller has room | A plan by rates needs rates that a first screen does not have |
| What the second path carries | Whole bursts of bulk data, each one send | The prototype's single packets cost a system call each |

## Each rule

Ratios to the same two networks with tiles on one, in virtual time on the tuning apps, with 60 phones. Each cell is a screen's p50 / p99. The first four rows have one seed, and the rest two.

| Variant | `city` twice | `city` and `rural` | Walking and driving | Bytes on `city` |
| --- | --- | --- | --- | --- |
| Both paths until the load runs dry | 0.84 / 0.74 | 1.06 / 0.94 | 0.81 / 0.75 | 1.05 |
| The second stops a round trip early, so that its losses are mended in time | 0.83 / 0.76 | 1.03 / 0.97 | 0.82 / 0.76 | 1.05 |
| The main path repeats all that the second holds at the end | 0.78 / 0.75 | 0.98 / 0.90 | 0.81 / 0.76 | 1.22 |
| Parity for the second path's last packets | 0.72 / 0.71 | 1.01 / 0.94 | 0.79 / 0.79 | 1.09 |
| **And the second stops as much earlier as its round trip is longer,** hands back what is late at the end, and repeats its first challenge | 0.70 / 0.70 | 0.94 / 0.93 | 0.75 / 0.76 | 1.07 |
| The same without the repeated challenge | 0.69 / 0.72 | 0.93 / 0.92 | 0.77 / 0.77 | 1.07 |
| The second also repeats what is late on the main one | 0.70 / 0.70 | 0.93 / 0.93 | 0.76 / 0.75 | 1.09 |

Stopping only half as early gave 0.01 more on `city`, but made the median screen 1.4 times as long beside a second path of 1 s, whose last losses are mended late.
Each path's decoder was already its own, so parity on the second needed nothing of the phone. [studies/link-use-switches.patch](studies/link-use-switches.patch) has the variants that lost.

## Result

With the held-out apps, 100 phones and three seeds, a screen's p99 is 0.67 of one network's on `city` twice, 0.44 on `car3`, 0.62 on `walk-in` and 0.69 on `stalls2`. None of those three pairs was tuned on. The geometric mean is 0.59,
and 0.77 at p50. Small requests' p99 is 1.01, and the links carry 6% more. That build still stopped the second path only half as early. Nothing was timed on real sockets.

## What stands in the way on two steady links

The slowest screens are first screens. A client may open a second path only once its handshake is confirmed, and the edge may send in bulk there only once it has validated the address. So on `city` the second path joins about 0.3 s after the first tile,
or 0.4 s with early data. A screen of 2.9 s on one path is 0.3 s of handshake and delay, 0.3 s of one path alone and 2.3 s to share. That makes 0.60 with no loss, no first flight and no parity.
Issuing the second path's IDs with the handshake would save a round trip of those, or about 0.02.
