# F463: The client's HTTP/2 heads could be malformed

The fourth client tester found it. Node refused `https://HOST?a=1`, and dropped a field whose value ended in a space.

**Cause.** h2 sends the path and the values as they are. RFC 9113 wants a slash first (section 8.3.1) and no outer spaces (8.2.1).

**Fix.** The slash is added for every protocol, and values are trimmed for HTTP/2 as the edge trims them. Over HTTP/3 a value still goes byte for
byte, as the brief promises, and Hypercorn refuses it there.

**Cost.** None seen.

**Test.** `http2::a_path_starts_with_a_slash_and_no_value_has_outer_spaces`.
