# A request with no indexing

**The problem.** A size can confirm a guess at a path or value that the connection has carried (J82). No encoder can tell the guess from the app's own repeat, and only Rust could mark a field, and never the path.

**The design.** The app marks the request, and all of its values are never-indexed literals. The options were:

| Option | Why not |
| --- | --- |
| Never index a path, as OkHttp does | A repeated path takes 25 bytes in place of 2, for every app, and headers still leak. |
| Mark single fields | The app must know every header that its libraries copy the text into. |
| **Mark the request** | Chosen. It costs about four fifths of the raw size, on requests that are rare. |

OkHttp and URLSession carry the mark as a header, which survives redirects and interceptors. A marked request is refused where the system would send it, since that indexes headers.

**Checked.** h2 0.4.21 never indexes a path, and does not match a sensitive value against its table, so the client requires that version. On a live connection about one marked request in ten takes up to 7 bytes more, with right and wrong guesses alike, so those tests compare the least sizes. The encoder's own test compares every size.

**What is left** is a limit: a request that is not marked. So are the names of headers, and a response that echoes the text.

**Tests.** `lengths::never_indexed_guesses_change_no_size_whether_they_are_right_or_wrong`, `crates/larkwire/tests/client/no_indexing.rs`, and one in each binding.
