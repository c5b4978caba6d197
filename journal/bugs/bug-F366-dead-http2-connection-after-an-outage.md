# F366: After an outage, payments went to the HTTP/2 connection from before it

The core tester found it. A backend's machine was lost with no FIN and came back, and 10 of 10 new payments were left in doubt. 0.2.0 has it too.

**Cause.** The probe passes on a new connection, and nothing retired the old ones.

**Fix.** While a backend is out of its pool, each look of the monitor retires its shared connections. Requests on them go on. An outage that
the edge never notices, with no request and no `health_path`, is still found only by the next ping or request.

**Cost.** A backend that fails its probe, and is used as a last resort, gets up to ten new connections a second from each worker.

**Test.** `http2::no_connection_from_before_an_outage_carries_a_payment_after_it`.
