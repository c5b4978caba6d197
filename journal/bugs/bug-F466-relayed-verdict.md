# F466: The client obeyed a verdict that another server had passed on

The fourth client tester found it. A service with no edge before it recorded an order, and relayed the 503 `unavailable` of an inner call. The POST
ran five times and ended as not processed.

**Cause.** Verdicts were read on every connection.

**Fix.** One counts only from an edge that the app has named, or a server that announces a ledger. Over TCP the client asks for that with OPTIONS when
a verdict comes. We first also believed a server whose answer to the question was a verdict. The tester's service relayed that too, so the guess was
deleted. Its handler records an order for any method, so the case passes only in a copy that counts POSTs.

**Cost.** An app that names no edge gets an edge's refusal as a plain response if the edge has no ledger, or if it uses TCP while the ledger is down.

**Test.** `wires::a_verdict_counts_only_from_a_named_edge_or_a_server_with_a_ledger`.
