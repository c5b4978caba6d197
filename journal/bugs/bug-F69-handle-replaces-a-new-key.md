# F69: `--handle` silently replaced a new key

The leads tester found it. A second payment with a key of its own and the first one's file got the first receipt, and never ran.

**Cause.** `Handle::apply` overwrote the request's key.

**Fix.** The library refuses a request whose key is not its handle's, for `send`, `resume` and `status`. A key in quotes is the
bare key.

**Cost.** An app that adds a fresh key to every request must leave it off a resume.

**Test.** `scope::a_handle_goes_with_no_other_key_and_to_no_other_host`, and
`request::any_response_exits_with_0_and_a_stored_payment_runs_once` for the command.
