# F1345: Pools that share a URL got each other's health

The outside test of the operator's tools found it, with two services behind one ingress. A take-over refused the well one's payments, and a reload sent one to the hung one.

**Cause.** Neither the elder's offer nor a reload told backends apart by `server_name`.

**Fix.** Health passes on only where the URL, the server name and the health check are all the same.

**Cost.** A pool whose `server_name` or health check changes is judged anew.

**Test.** `standing::a_canary_is_not_proven_by_a_pool_with_another_server_name`. It covers the reload, and no test covers the take-over.
