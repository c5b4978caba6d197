# F111: A WebSocket's last messages were lost at a half-close

The reports tester found it. A client sent 2 MB and closed its side. The backend got about 120 kB and a reset.

**Cause.** The end of either direction ended the tunnel, with bytes still in the kernel.

**Fix.** A close is passed on as a close of that direction. The other goes on until it ends or stalls.

**Cost.** A half-closed tunnel may stay for `body_timeout`.

**Test.** `websockets::a_backend_that_is_behind_in_reading_gets_all_that_came_before_the_clients_close` and
`a_backend_that_has_closed_its_side_still_gets_what_the_client_sends`.
