# F42: The edge sent a payment or a POST again after a 417

The payments tester found it. A handler acted and answered 417. The edge took that for a refusal of its own `expect`, and the
handler ran twice.

**Cause.** `Call` read the status as proof that nothing ran, even when the body had gone out behind the head. `NotProcessed`
could be made anywhere.

**Fix.** A request is sent again only against an `Unprocessed`, whose two kinds only the HTTP/1.1 and HTTP/2 writers can make,
or a `Harmless`, which only a read with no key has. `Upload` gives its body out again for nothing else. `expect` is sent only
under `backend_reads_body_first`, where a body that is still held is the proof, whatever the status.

Keeping `expect` on other routes was rejected: a true 417 there would be stored as the payment's answer.

**Cost.** Without that setting, every write to an `https://` backend takes a handshake, and a payment with a body whose head
crosses the backend's close is in doubt. Not measured.

**Test.** `held_bodies::a_handlers_417_is_passed_on_and_the_request_is_not_sent_again` and
`a_417_proves_nothing_once_the_wait_has_run_out`.
