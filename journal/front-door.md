*What a limit counts by default, and how it treats a request with no token, are replaced by [guards](guards.md).*

# Rate limits, and clients behind balancers

One phone made 3,000 POSTs in 3 s, and all passed. Behind a TCP balancer, backends saw only the balancer's address.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What names a connection? | Its memory account | Its address: a QUIC client can change ports at will |
| Where are counts kept? | In one keyed limiter of `governor` for the edge | One for each worker: a user would get the limit once for each connection that lands elsewhere. In the ledger: a refusal would cost what it is meant to save |
| What of a request with no valid token, on a limit by user? | It counts by its connection | Refusing it would make the limit demand a login. An unverified name would let anyone use up another's allowance |
| What of `/login.json`, when `/login` has the limit? | It counts against both routes | Only its own route's: some frameworks read both as one path |
| Is a PROXY header optional from a listed address? | It is required | Its specification forbids guessing, since a client could then send one through a balancer that adds none |
| Which address of `x-forwarded-for`? | The last that is not a listed balancer, and only that is passed on | The first is the client's own say |

A route with no limit pays for an empty loop. HAProxy 3.0 was tried in front of the edge with both versions of the header, and its health checks on.

Not built: the PROXY protocol for UDP. A true `retry-after` [came later](bugs/bug-F684-429-always-said-one-second.md).
