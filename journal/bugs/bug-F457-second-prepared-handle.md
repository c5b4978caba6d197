# F457: A call can have the handle that did not run

The tester of the OkHttp fixes found it. An interceptor prepared a handle on each pass. A payment with no body got a 401, and went to another path under a second handle, where it ran and timed out.
The failure had the first handle, for which `status` said `Absent`.

**Cause.** With another path and no body, the second request is not known for the app's, so the call keeps the first handle.

**Open.** No fix was tried. A token request with a handle of its own looks the same, and the call must not get that one. Prepare one handle for each payment, and tag the app's request with it.
