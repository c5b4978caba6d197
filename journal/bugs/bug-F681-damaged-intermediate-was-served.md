# F681: a chain with a damaged second certificate was served

A tester took a line out of an intermediate certificate, and `larkwire edge --check` passed it.

**Cause.** The TLS library parses only the first certificate of a chain, and sends the others as they are.

**Fix** (f255e73b). The edge checks that each one is a whole DER value, and otherwise says to copy the file again. Damage that keeps the length is not found.

**Test.** `config::a_chain_whose_second_certificate_has_lost_a_line_is_refused`.
