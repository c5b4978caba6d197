# F126: HTTP/2 trailers were cut short silently

The stress tester found it. Of 21 trailers of 76 KB in all, the backend got 17, and the client 200.

**Cause.** h2 drops the fields past its limit, and reports that only for a head. The client and the edge's connections to backends had the same fault.

**Fix.** All three decode each block before h2 does, and turn one that is too large into a malformed one, which resets its stream. Checking what h2
hands over cannot work: the field that it dropped may have been nearly all of the section.

**Cost.** Responses' heads from HTTP/2 servers are decoded twice. That was not measured.

**Test.** The two in `trailers`, and `route_limits::an_http2_backends_trailers_past_the_limit_fail_the_response`. No test goes through `Client`
itself.
