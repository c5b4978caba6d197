# F1375: PHP's other spellings of `_method` passed a route's rules

Reading the fix of [F1172](bug-F1172-method-in-the-query.md) gave the lead. `POST /t?.method=GET` needed no token on a cached route with `user`.

**Cause.** Only the exact name counted. PHP 8.2's `parse_str` gave these:

| Name in the query | PHP reads |
| --- | --- |
| `.method`, `+_method`, `++.method`, `_method%00x` | `_method` |
| `_method[]`, `_method[a]` | `_method`, as an array |
| `%20method` | `method`, so that guess was wrong |
| `_method[` | `_method_`, so that one was too |

**Fix.** `semantics::methods_in_query` reads a name as PHP does. It also splits at `;`, which PHP can be set to do.

**Test.** `admission::a_parameter_that_a_backend_may_read_as_the_method_counts_as_that`, which failed first. PHP was run by itself, not behind an edge.

**Cost.** A GET with such a parameter bypasses the cache, and is not hedged or repeated.
