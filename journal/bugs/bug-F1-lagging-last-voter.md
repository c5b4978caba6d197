# F1: A lagging standby was promoted

The ledger tester found it. One standby lagged, the other died, and then the primary died. The lagging one led, and about 90 confirmed
payments were rewound away and ran again.

**Cause.** The guard took Patroni's `/sync` to say where every commit is. It says only whom commits wait for now.

**Fix.** The proof no longer reads the voters. A candidate has to be at or past all members but one, each trusted, or past all members.
The guard keeps its own list of members in etcd, since Patroni forgets those that are down. If another node has the proof, the key is handed to it.
See [the guard's argument](../../deploy/patroni/bin/larkwire_guard/README.md).

A mark that names the voters under which it was earned would have let a sole voter lead. It was left out: it rests on the order of
Patroni's writes, and a sole node can confirm nothing anyway.

**Cost.** If the primary is lost while a standby is down, the shard now waits for both of them. Before, the return of that standby was enough.
The guard now needs `etcd3`.

**Test.** `elections::a_lagging_standby_that_has_become_the_only_voter_waits_for_the_others`.
