# F652: one phone's slow requests could take all of a route's places

A connection may have 1,024 requests open, and that is also the default `max_waiting`.

**Fix.** Once a backend is a quarter full, places are counted for each connection. One that has 64 gets five eighths of the limits, and waits in a line of its own.
Counting every place would cost a hash lookup on each request. A fixed cap for a connection would refuse a balancer that sends many clients' requests on a few.

**Test.** `pools::one_phones_slow_requests_leave_room_for_anothers_on_their_route`, which failed before.
