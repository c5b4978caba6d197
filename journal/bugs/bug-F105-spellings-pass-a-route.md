# F105: `//x/payments` got around a route

The stress tester found it. Node's URL parser read `//x/payments` as `/payments`, and Python dropped a final byte A0. Both
reached the handler with no key.

**Cause.** No reading of a path took its first segment for a host, and only ASCII spaces were trimmed.

**Fix.** That reading must now lead to the same route. Segments are trimmed of Unicode and Latin-1 spaces and controls.

**Cost.** Such paths get 400 where they could be another route's.

**Test.** `routes::no_parsers_reading_of_a_path_escapes_its_routes_rules`.
