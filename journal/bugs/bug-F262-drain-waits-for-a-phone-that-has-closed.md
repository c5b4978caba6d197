# F262: A drain waited for a phone that had closed

The tester of the wire's fixes found it. At 8% loss, 5 of 11 drains took all of 30 s. The fix of F131 had caused it.

**Cause.** A phone closed as soon as it had a GOAWAY and no request, and forgot the connection three probe timeouts later. If those few packets
were lost, nobody was left to acknowledge the GOAWAY, or the last response.

**Fix.** After a GOAWAY the phone leaves the close to the server, for up to its silence limit after its last request.

No fix at the edge is possible. A phone that has closed unheard and one in a tunnel both send nothing, and the second needs the wait (F131).
So phones of earlier releases, and other clients, can still make a drain last.

**Cost.** A phone keeps the old connection for two more steps of the drain, or for 10 s if the server never closes.

**Test.** `lifecycle::a_short_loss_just_as_a_phone_is_done_holds_up_no_drain`. The drain went on for 59 s before.

**Later.** A drain stops waiting for a response after 15 s of silence, and for a GOAWAY after 3 s: see [the navigator](../navigator.md#drains). `tunnels::a_drain_waits_for_a_vanished_phone_only_briefly` holds it shut.
