# F442: A quote in a URL reordered its request's fields

The core tester found it. With a raw `"` in an HTTP/1.1 URL, the backend got the last field first. 0.2.0 has it too.

**Cause.** Such a target travels in a field of our own, and `HeaderMap::remove` moves the last field into the place of the one that it removes. Three places
that take `content-length` and the like from a response did the same.

**Fix.** All four use the copying removal that the edge's cleaning already had.

**Cost.** A copy of the map in those cases.

**Test.** `tcp_clients::fields_keep_their_order_beside_an_escaped_target_and_a_removed_length` failed without the fix.
