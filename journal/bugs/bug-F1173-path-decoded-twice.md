# F1173: a path that is decoded twice passed a route's rules

Reading the rule of admission showed it. `POST /%2570ay` needed no key.

**Cause.** The loosest reading decoded once, and a gateway before the backend may decode again.

**Fix.** The wholly decoded path is one more reading that must have the same route. The reading that decodes once stays, since the two can differ.

**Cost.** A dot segment that is escaped twice gets 400.

**Test.** `admission::a_path_that_is_another_routes_once_it_is_decoded_twice_is_refused`, which failed first.
