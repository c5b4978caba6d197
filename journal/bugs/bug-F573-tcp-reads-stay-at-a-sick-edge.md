# F573: Over TCP a phone that only read stayed at a sick edge

**Cause.** The edge sent its 102 only over HTTP/3, since some older clients of HTTP/2 take one for the final response.

**Fix.** A read over HTTP/2 asks for it, with `larkwire-sick: tell`. Every release of the edge removes that field.

**Test.** `reach::a_read_goes_round_a_sick_edge_over_either_wire`.
