# F1305: behind nginx, an older latest value took effect last with no unknown outcome

The outside test of proxies found it in two forms. **One is fixed.**

**An error page.** nginx timed out, and its `error_page` made the 504 a 404, which the client took for the backend's answer. It doubted only 502, 503 and 504.
An app that names its edges now takes no answer without an edge's mark for a latest write's result, as with payments.

**Test.** `relays::so_does_a_proxys_page_of_any_status`.

**Cost.** Such an app's latest write ends as unknown if a proxy routes it past the edge, or if it goes over TCP to an edge of 0.2.0 or earlier.

## What is left, and why

**nginx repeats a PUT** at a second edge while a backend still works on the first copy. Take two runs: in one nginx picks the second edge at once, and in the other it
has first timed out at the first. The second edge gets the same bytes in both, and so does the phone. Only the delay differs, and a proxy also repeats at once after a reset.
The first edge knows of its copy, but edges share only the ledger, which a latest value does not meet. So an answer that is true of the second run makes every latest PUT
behind a proxy unknown, healthy ones too, and the older value still stays.

A key would stop the repeat, at a ledger's commit for each position. Sending the PUT as a POST, which nginx does not repeat, would slip it past a proxy's rules for methods.

**An app that names no edge** cannot tell the page from a plain server's own 404.
