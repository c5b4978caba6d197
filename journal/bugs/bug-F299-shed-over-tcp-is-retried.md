# F299: Over TCP, an overloaded edge got five attempts of every request

We found it by running the client's tests in virtual time over HTTP/2 too. A burst of 60 that two edges shed became 300 requests,
against 65 over HTTP/3.

**Cause.** Over TCP a server sheds with a 503, which the client took for an ordinary `unavailable`. So neither its budget of
retries nor its probe before a burst applied.

**Fix.** That 503 carries `larkwire-shedding`, and the client turns it into the error that HTTP/3's rejection gives.

**Cost.** None. An edge of an earlier release does not send the header.

**Test.** `retries::a_shed_burst_is_not_repeated_at_an_overloaded_fleet_but_follows_to_an_edge_with_room` in `client_over_http2`.

That suite runs the tests of retries, payments, writes, scope, failover, suspicion and suspension again on a TCP in memory, with
hyper in place of the edge's TCP side. Six limits of time are longer there, by what a dial and a ping take over TCP. Tests of
QUIC's own means are in `http3.rs`. One of them showed a weakness that we left: with UDP blocked and seven of eight edges silent,
the client tried too few of them in 10 s. It also showed a loop in `ping_until_silent` that spun for the instant at which its
limit was exactly reached, which in virtual time is for ever.
