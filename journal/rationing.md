# Rationing small requests

[cost-of-waking.md](cost-of-waking.md#overload-and-storms) has what is under "Not shown" here.

**Problem.** Small requests were never shed. At four times a worker's peak they alone fill its core, and their p99 was 17 s. The aim is under 1 s
for those that it takes, which should be 90% of what it can answer with no tiles.

**Method.** Rush hour on `city`, with every answer checked, and the whole load from the first second. Three cores cannot run enough phones to overload a
fourth, so each edge got a third of a core, beside another edge and a busy loop. Its peak is then about 3,950 answers a second, and about 2,870 with no tiles (the best 4 s
of a rising load). So 1,430 phones are 3 times the peak, and 2,200 are 4.7 times. Ranges are over the 4 s windows of a run's second half. Each row is one run.

## What was tried, with 1,430 phones

They offer 2,180 small requests a second. The commit "Try rationing interactive requests" has the switches.

| Design | Small taken a second | Their p99, s | What we learnt |
| --- | --- | --- | --- |
| 0.3.0's edge, two runs | all | 4.4 to 7.1; 9 to 25 | |
| A ration once the interactive queue stands | all | 13 to 19 | It never began. Most datagrams are copies and acknowledgements, so the socket overflows while the queue is empty |
| Once the socket stays full, steered by the length of rounds, doubling while idle | 1,010 to 1,890 | 1.1 to 3.9 | It overshoots into another collapse |
| A strong proportional term, after 5 s | 770 to 1,810 | 0.8 to 3.8 | Five seconds of full socket take ten to work off |
| The same after 1.5 s | 1,340 to 1,830 | 0.7 to 1.3 | |
| That, with repair paused | 1,610 to 1,900 | 1.2 to 1.5 | With no copies, 8% loss alone puts the p99 over a second |
| That, with repair, and rounds of 50 ms and not 25 | 1,370 to 1,850 | 0.9 to 1.6 | |
| Half the proportional term, and a slow end | 1,540 to 2,020 | 0.8 to 0.9 | |
| On a later base, with a quick end, two runs | 1,840 to 2,080 | 0.8 to 1.3 | It began and ended every few seconds, and so refused 7% of rides while it served tiles |
| **That, refusing only tiles for the first 3 s** | all | 1.1 to 1.2 | |

The last but one also failed over 1% of the residents' rides in `storm --workers 1`. The last did not, in two runs. Their p99 was 0.76 and 1.96 s, and the newcomers' 1.35 and 4.18 s,
against 0.60 and 1.82 in one run of 05f4e39. Much else changed between the two, and we did not find the cause of the slow run.

**With 2,200 phones** the last design took 2,730 of 3,360 small requests a second, which is 95% of the figure with no tiles. It refused 19% of them and nearly all tiles, and no payment.
Their p99 was 0.86 to 1.48 s, and under 1.07 in the last 20 s. So the share is met, and the wait is narrowly missed. It takes half a minute to settle, with a p99 of up to 7.6 s meanwhile.
Afterwards we let the proportional term go below the least share, since the model worker of the tests took over a minute to work off its backlog.
With that, and the cheaper data path of 012d8d54, it took 2,990 of 3,390 at a p99 of 0.78 to 1.56 s. Beside it 0.3.0's edge had 13 to 30 s. The worst windows follow an end of the ration, when tiles come back.

**With 750 phones**, 1.3 times 0.3.0's best window in that run, 012d8d54 with a cache answered all 6,400 a second, and 0.3.0 beside it 4,040. Rush hour's tiles are so alike that this flatters the cache.

## Phones that hold nothing back

For fairness we had the edge reject the same share of their requests. With phones of 0.3.0 that took 210 to 380 small requests a second, and with at least half let in, 1,130 at a p99 of 8 to 17 s.
Rejecting saves too little, so the worker stayed late and the share fell on. It was removed. Without it those phones get all 2,200 answered at 1.0 to 1.2 s, against 4 to 12 s at their own release's edge.
The price is that new phones do all the holding back in a mixed fleet, so the share has a floor.

## Not shown

On a whole core, with 5,700 phones on three more, `overload --times 4` gave a p99 of 36 s and 2.2 GiB, before the last design. From 3,200 phones those three cores were already full, so we think that
it measured the phones. That needs a larger machine to settle. Twice the peak with a cache was not measured. The tiles of an app with no `priority` are held back only by the share.
