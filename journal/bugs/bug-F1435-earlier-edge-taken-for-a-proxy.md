# F1435: A phone took an edge of 0.1.0 for a proxy

The audit's upgrade scenes showed it. Six payments that had been answered 201 ended as unknown, when their edge drained or was shut out.

**Cause.** The client knew Larkwire only by two transport parameters. An edge of 0.1.0 sends neither, nor does one up to 0.4.0 with `http3.standard`.
So its answer counted only once the ledger had confirmed it, and its rejections did not count.

**Fix.** The client also knows Larkwire by the HTTP/3 settings for compact blocks, parity and the ledger. An edge of any release sends the last.
Settings belong to one connection, so no HTTP proxy passes them on. A server still goes by the transport parameters, since a request can arrive before its client's settings.

**Cost.** None. Over TCP an earlier edge still cannot be told from a proxy.

**Test.** `http3::an_earlier_edge_is_known_by_its_settings_and_believed`.

**What is left (F1437).** Over TCP, an edge up to 0.2.0 neither names itself nor marks its answers. If no edge then confirms the payment, it ends as unknown.
A proxy that sends the payment past the edge gives the same bytes, and its answer is in no ledger. Doubt is true of both, and the handle resumes.
The test is `other_servers::over_tcp_an_earlier_edges_answer_counts_though_it_is_then_shut_out`.
