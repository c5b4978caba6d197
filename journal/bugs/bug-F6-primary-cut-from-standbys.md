# F6: A primary cut off from its standbys kept the lead

The ledger tester found it. The standbys revoked the lease, and the primary took the key again each time. After its death nobody took the key, and `larkwire.force` did nothing.

**Cause.** A running primary wins the race for a vacant key. Patroni then emptied the voters, and with none it lets no standby race.

**Fix.** A standby now writes its own name into the key, so it is never vacant. It does the same when the key has been vacant for 6 s. The election follows either way.

**Cost.** None seen.

**Test.** `elections::a_primary_that_reaches_etcd_but_no_standby_is_replaced`.
