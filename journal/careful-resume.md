# Starting at the last connection's rate

**Problem.** With a round trip of 350 ms a first screen spent four round trips finding the link's rate, and then overshot it: 60 phones dropped 3,600 packets at the queue. A prototype that simply began at the last rate took a first screen to 0.76.

## Where the rate is kept

| Place | |
| --- | --- |
| The phone states it | No: any phone could make an edge flood a path |
| A table at the edge, by address | No: many phones share an address, and the next connection may reach another worker or edge |
| **Sealed in the address token** | It is already bound to the address, dated, good once at a worker, saved across restarts and read by every edge with the secret |

The edge saves only rates at which it has really sent, and been acknowledged, so a phone that lies in its timestamps cannot raise the figure. An edge of 0.5.0 takes such a token for none, which costs at most a round trip during an upgrade.

## Beside draft-ietf-tsvwg-careful-resume-24

| The draft | Here |
| --- | --- |
| Reconnaissance within the initial window | The same. The jump waits for a round trip measured under the handshake's keys, so a forged address gets none |
| The round trip must be over half and under ten times the saved one | The same |
| A jump of at most half the saved window, and a limit | The same. The limit is 307 kB |
| A lifetime of minutes on a changing path | Ten |
| Small windows need not be saved | None is saved unless the jump would pass the initial window. So `city` is untouched |
| The jump is paced over a round trip, and so at half the saved rate | **At the whole rate,** as is the first window. A rate-based controller learns nothing from a slower flight |
| Any loss causes a safe retreat | **A third of the jump must be missing,** or the usual test or an ECN mark must say congestion. Any loss would be every time on a radio |
| Retreat to half of what arrived, until the jump has drained | The same, and the link is then measured afresh |
| One connection uses a saved state | **One at each worker,** since workers share no log of tokens |

## Each part

Ratios to the old start, in virtual time on the tuning apps, with 60 phones and two seeds. The columns are the median first screens of a launch, a return and a restart, before restarts had tickets.

| Variant | `distant` | 30 Mbit/s at 300 ms | `city` |
| --- | --- | --- | --- |
| The draft's pace, at half the rate | 0.98, 1.01, 0.95 | 1.00, 0.90, 0.83 | 1.00, 1.18, 1.17 |
| The saved pace, and no jump | 0.98, 0.90, 0.86 | 1.00, 0.83, 0.84 | 1.00, 1.01, 1.02 |
| And a jump to half | 0.98, 0.87, 0.80 | 1.00, 0.77, 0.68 | the same |
| A jump to all of it, with no reconnaissance, like the prototype | 0.98, 0.82, 0.78 | 1.00, 0.63, 0.63 | 1.00, 1.00, 0.98 |
| Nothing saved, but the first window paced as for 130 ms | 0.83, 0.88, 0.84 | 0.86, 0.90, 0.84 | 0.97, 0.99, 0.97 |

The last row was the surprise. Much of the gain needs no memory: the first window left so slowly on a long path that it measured nothing. It also ends the drops. But at 130 ms it cost small requests on `rural` up to 10% of their p99,
so a server now paces its first window as for 200 ms at most. Launches and new addresses gain too.

## What failed

- **Resuming on every link.** At 120 ms it gained nothing, and on `steady-city` cost small requests 2% of their p99. Starting below the usual pace on a slow link helped `rural`'s p90 by 6%, but cost tiles 3 to 5% on `subway-a`.
- **Discounting the saved rate by the link's swings** gave up a third of the gain, for no better small requests.
- **The usual test of loss as the trigger of retreat.** On a link that had fallen from 40 to 2 Mbit/s with a 20 ms buffer, it let 2,200 packets drop. It waits out reordering, by when the jump counted as validated, and it takes long runs for fades. Counting packets as soon as they are missed leaves 100.
- **Keeping what the retreat had measured.** The ceiling was set from the little that the flood delivered, 19 kB/s of 250, and the screen took 25 s against 13.

## Result

On `distant`, with the held-out apps, 100 phones and three seeds, the median first screen takes 0.90 of the time at a launch, 0.82 at a return and 0.87 at a restart. The prototype had 0.76, with no reconnaissance and no limit.
On `rural`, connected phones' small p99 rose by 5%, and that of all small requests did not.

The price is on a path that has slowed and has a deep buffer: up to 307 kB then queue in front of the first small requests, in place of 77.
