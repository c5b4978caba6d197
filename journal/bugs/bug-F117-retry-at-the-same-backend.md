# F117: The retry of a broken GET went back to the same backend

The record tester found it. GETs got 502 while a healthy backend stood by.

**Cause.** Only a failed dial was remembered, and a backend that fails at once has the fewest requests waiting.

**Fix.** A request prefers any live backend that it has not tried.

**Cost.** None known.

**Test.** `second_tries::a_broken_read_goes_to_another_backend_even_if_that_is_busier`.
