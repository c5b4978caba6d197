# F116: `backend_reads_body_first` missed paths with a name in them

The record tester found it. Graceful restarts left payments to `/users/ann/pay` in doubt, and a few with no body.

**Cause.** A body was held only at an endpoint that had been seen to ask for one, and each name made a new endpoint.

**Fix.** The setting speaks for every handler, so the edge learns once for each backend, and holds a body from the first payment
on.

**Payments with no body are still open:** the case with `--empty` left 9 of 18,977 in doubt. There is nothing to hold. Sending
an empty body in chunks was rejected, since a handler that has no body to read acts on the head, and would run twice.

**Cost.** The first write to a backend that ignores `expect` waits 1 s.

**Test.** `held_bodies::a_body_is_held_whatever_its_path_and_with_or_without_a_key`.
