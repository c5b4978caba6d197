# F3211: three of the simulation's checks failed seeds in which the product was right

The outside play of seeds 3,000 to 12,999 found them, in six seeds of 0.6.0.

| Check | Its mistake | Now |
| --- | --- | --- |
| Every edge shows the latest certificate | It took all connections for silent after 11 s, but neighbours probe every second | With a shared cache, and requests that still come, a second refusal passes if open connections fill the worker, by the check of the first |
| An edge with no clients holds no memory | It counted the idle time from when the phones went off, and not from the last request's end | Lent memory must be gone as early as before. So must all but idle connections over TCP, which count from then |
| An access line's times add up | It took a request's way for half a round trip, which a copied first flight skips | That way lasts until the first such copy, if that is sooner |

A second reader found the first version of each looser than it had to be, and these are its corrections.

**Cost.** An edge that is full of its neighbours does not have its certificate checked in that seed.

**Test.** None. Each change of the product shifts the seeds, and those six were not played again.
