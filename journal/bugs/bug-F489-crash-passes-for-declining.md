# F489: A crash in mid-upload passed for declining the rest

A second reader found it. A backend answered 202 with `connection: close` and died while it read. The client got the 202, and `larkwire-upload: over`.

**Cause.** We took that field for a statement about the body. Some servers send it with every response, and RFC 9112 section 9.5 speaks only of an error response.

**Fix.** Over HTTP/1.1 a success declines nothing. If the socket fails before it has taken the body, the outcome is unknown.
Over HTTP/2 a reset with no fault had passed for declining even in mid-response. It now counts only after the response's clean end (RFC 9113 section 8.1).

**Rejected.** Also asking that the response has ended leaves the backend that sends a whole 202 first, and then dies.

**Cost.** A backend that answers 2xx, 302 or 303 and closes on a long body by design gets its client a 502. It can refuse with a 4xx, or read the body first.

**Test.** `early_responses::an_http1_backend_that_closes_in_mid_upload_takes_back_its_success` and `a_reset_in_mid_response_declines_nothing`. Both failed without the fix, the second with a reset in place of the 502.
