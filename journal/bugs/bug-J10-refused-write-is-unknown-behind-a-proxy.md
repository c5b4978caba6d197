# J10: behind a proxy, a write that the edge refuses ends as unknown

Reading the records of 0.4.0 showed it. It is the cost of [doubting relayed refusals](../proxies.md), and **is not fixed.**

**Why it stays.** In one run the proxy sends the write once, and an edge refuses it. In another it first sends it to a second edge, which runs it, and loses that answer.
The refusing edge and the phone get the same bytes in both. "Not processed" would be false of the second, which stock nginx and HAProxy produce.

A payment's status cannot tell them apart either, since `absent` says nothing of a copy on its way. A row that bars the key would, but it takes a commit for each refusal, just when the edge
is shedding load or has no ledger. Only the operator knows that no write is repeated, and says so with `balancers_send_writes_once`.

**Test.** `relays::a_write_that_a_proxy_sent_once_and_the_edge_refused_is_not_processed` is expected to fail.
