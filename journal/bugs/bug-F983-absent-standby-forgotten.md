# F983: An edge forgot an unsafe standby after 10 s

The outside test of double runs found it. An edge refused payments beside an asynchronous standby, and took them again 11 s after that stopped. Once the standby was promoted, they ran twice.

**Cause.** A standby with no slot leaves no trace, and the edge kept its sighting only in memory.

**Fix.** Whoever sees a standby notes it in the ledger's database. While that note stands and commits wait for nobody, no edge makes a new claim.
A standby that commits wait for is noted too, since emptying the setting while it is away is the same mistake. [The design](../facts-that-refuse.md) has the options.

**Test.** `replication::a_standby_that_has_left_bars_new_payments_at_every_edge_until_an_operator_forgets_it`.

**Cost.** To go on with no standby, as after a failover of two servers, takes one statement more. New payments stop while a managed service does without its standby. A standby that no edge or command ever saw stays unknown.
