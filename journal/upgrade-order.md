# In which order should a fleet take the migration?

## The problem

Edges of the two formats never pay on one ledger. A large fleet takes an hour to restart, far longer than a phone keeps trying. So
during an upgrade some edges refuse payments: the new ones before the migration, and the old ones after it.

## What was tried

`bench/ledger/upgrade.py`: eight edges of 0.3.0 on one SQLite ledger, replaced one every 25 s, and 40 phones of 0.3.0 that each pay once a
second. The table has the payments that failed, of 7,640. One run of each, all nine at once on a busy machine, with an
optimised development build. The counts follow from the order, and not from speed.

| Migrate | A phone lists one edge | Two in the same half | One in each half |
| --- | --- | --- | --- |
| first | 3,328 | 3,579 | 4,410 |
| after half of the edges | 1,869 | 1,879 | **0** |
| last | 3,480 | 2,982 | 1,474 |

The migration itself stopped payments for 11 to 308 ms. Ride updates failed only for phones whose only edge was restarting: 9 in one run.
In the best cell, 213 payments took over 5 s, and the slowest 6.6 s.

## The choice

Half first. With phones that know one edge, it halves the cost of either extreme, since the share of edges that refuse averages
a quarter and not a half. With one edge of each half in every phone's list it costs no payment, because a phone takes a 503 to its other edge.

That needed a new edge to start on a ledger of format 1, serve all else, and begin to pay with no restart.

## Wrong guesses

- *The two extremes cost the same.* With a list across the halves, migrating first costs three times as much as migrating last.
  Phones stayed on an old edge after their other one had come back new. In the client's code, all refused requests share one detour. When the
  detour's edge restarts it can only dial the refuser, and it stays there while refused payments overlap. The half-first order restarts no edge that
  a detour needs. An old edge that has been shut out also takes 5 s longer to stop.
- *A new edge should fail `/ready` until the migration.* A load balancer would then keep it out by itself. But an operator who upgraded
  every edge first would lose all traffic, so it was not built. Behind a balancer, take the first half out of it by hand until the migration, and
  the second half from then on.
