# F114: Payments went to a frozen HTTP/2 backend

The record tester found it. The backend had left its pool, yet each payment was written to it and ended in doubt.

**Cause.** Its handshake timed out, so it counted as unreachable, which admits payments. They took the connection that was still
open.

**Fix.** A write reaches a backend that is out only over a new connection. A dial that times out no longer turns a failing
backend into an unreachable one.

**Cost.** Such a payment waits `connect_timeout` for its 503.

**Test.** `second_tries::a_payment_takes_no_open_connection_to_an_http2_backend_that_has_frozen`.
