# F119: Read-ahead took a connection past `connection_memory`

The stress tester found it. 300 unread downloads from an HTTP/2 backend held 9 MiB under a limit of 2.

**Cause.** The window was counted when the response began, with or without room.

**Fix.** It is reserved before the request leaves, for HTTP/2 and TLS backends. A payment's is not, as its task reads at once.

**Cost.** A connection that is short of memory runs fewer requests, and the rest get 503 `edge_busy`.

**Test.** `memory::no_connection_makes_the_edge_hold_more_than_its_limit`.
