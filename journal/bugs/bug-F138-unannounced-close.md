# F138: HTTP/1.1 closed after a refusal without saying so

The stress tester found it. A POST was refused before its body came, and the client's next request met a closed connection, 20 times of 20.

**Cause.** hyper closes once a body is dropped unread, but the response's head had already gone.

**Fix.** A response that begins before its request's body has been read says `connection: close`.

**Cost.** Such a connection is not used again, even where the body would have been read after all.

**Test.** `drains::an_http1_response_says_whether_its_connection_ends`.
