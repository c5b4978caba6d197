# F990: A new test cluster got no primary

CI met it once, in a test's set-up. Ninety starts without the relay did not show it.

**Cause.** A new etcd whose leader is elected before the third member answers calls itself version 3.0 for up to 4 s. The test cluster took any version 3 for ready.
A Patroni that starts then picks `/v3alpha`, which etcd 3.4 lacks, and with `use_proxies` it can keep that for good. Starting the third etcd late gave a shard with no primary at the first try.
The logs of CI's failure are gone, so that it had this cause is inferred.

**Fix.** The cluster waits for etcd's real version. It also waits for its relay, since with `use_proxies` Patroni exits if its first call is refused.

**Test.** `manual::the_test_cluster_starts_no_patroni_while_a_new_etcd_passes_for_version_3_0`.

**Cost.** Up to 4 s in such a start.
