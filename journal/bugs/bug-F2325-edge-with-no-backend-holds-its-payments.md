# F2325: an edge that had lost all its backends held its payments for a minute

A review of settling found it.

**Cause.** Such an edge cannot ask about its own attempt, and its phones had no reason to leave, since it still answered them.

**Fix.** The edge already told a waiting read that it is sick, and the phone then sent a copy elsewhere. A payment under `settle_path` now gets the same notice. The other edge meets its claim, and asks the backend as for any retry. Answering the payment with `running` was the other option, but that gives up a call which may be the only one that can still succeed.

**Cost.** One more copy of each caught payment. Third parties' clients, and those of 0.5.0, still wait.

**Test.** `a_payment_at_an_edge_that_has_lost_all_its_backends_is_settled_by_another` ended as unknown before, after 30 s.
