# F3147: On Linux, another host's redirect to the API skipped the pins

The outside test of the bindings showed it. A login service redirected to the API's host, and a server there with an unpinned key got the URL's code.

**Cause.** The protocol declined the first request, and Linux's own protocol then followed the redirect without asking again.

**Fix.** On Linux, a client with pins or roots takes every HTTP task. The system still sends each request to another host, but Larkwire follows the redirects. [url-session.md](../url-session.md#another-hosts-redirect-to-one-of-ours) has the options.

**Cost.** In such a session on Linux, other hosts' requests use no `URLCache`, and their upload and download tasks are refused.

**Test.** `TrustTest.swift`: "another host's redirect to the API passes the app's pins and roots", and the next two.
