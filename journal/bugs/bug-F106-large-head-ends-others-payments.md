# F106: A stranger's large header put other payments in doubt

The specs tester found it. nginx and Node ended a shared HTTP/2 connection over one large field, with every payment on it.

**Cause.** Any head of up to 64 KiB went on a shared connection. h2 also Huffman-codes values that grow by it.

**Fix.** A head whose coded size may pass 4 KiB has its connection to itself until it has been answered. Trailers come too late
for that choice, so larger ones fail their own request.

**Cost.** One connection for each such request in flight. Not measured.

**Test.** `strangers::a_head_over_which_a_backend_may_end_its_connection_fails_no_other_payment` and
`large_trailers_never_reach_an_http2_backend`.
