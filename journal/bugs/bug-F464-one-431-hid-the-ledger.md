# F464: One 431 made an edge pass for a server with no ledger

The fourth client tester found it. Over TCP, a connection's first payment had a URL of 65,400 bytes. Later handles from that connection could never be
resumed.

**Cause.** The question for the ledger's stamp carries the payment's URI, and any answer without a stamp was remembered for the connection.

**Fix.** 414 and 431 fail that request as not processed. 400, 408, 429, 500 and 502 to 504 are not remembered.

**Cost.** A server that always gives one of those is asked before each payment.

**Test.** `wires::a_question_too_large_to_be_read_says_nothing_of_the_ledger`.
