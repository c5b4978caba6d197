# F127: TCP load closed every HTTP/3 connection

The stress tester found it. At 90% of the budget, all 10 phones were closed in mid-payment and none of 235 TCP clients. The worker then spun.

**Cause.** The worker knew only its HTTP/3 connections, and asked for another turn even when it had freed nothing.

**Fix.** TCP connections are on a roster, and are chosen by the same rule. A search that finds no one asks for no turn. In the case, 22 TCP
connections close and no phone does.

**Cost.** TCP connections can now be closed for their memory.

**Test.** `making_way::tcp_load_closes_tcp_connections_and_no_phone`.
