# F3072: the purge list was read from its old server after its name had moved

The outside test of other projects' reports found it. Purged tiles were served a minute later, with no alert.

**Cause.** The edge's HTTP client looked a name up only to make a connection, and its one connection was never idle.

**Fix.** It looks the name up every 2 s while in use, and drops a connection whose address has gone. A failed or slow lookup keeps
the connection. Key sets and the collector use the same client.

**Cost.** A lookup every 2 s, which can delay a read by up to 500 ms.

**Test.** `crates/edge/src/web_client.rs`: `an_address_is_given_up_once_its_name_has_lost_it_and_not_while_dns_fails`.
