# F1307: a progress loop froze Python's event loop

- **Found by** the outside test of proxies, before any release held payments.
- **How it showed.** Behind nginx, a loop on `until_uploaded` kept a payment's writer from running until the payment timed out.
- **Cause.** Since [F1302's fix](bug-F1302-held-payment-deadlocks.md), that wait ended at once while the body was held, so the loop never yielded.
- **Fix.** A wait for the same bytes as the last one takes 100 ms. A writer waits for later bytes each time, so it is not slowed.
- **Test.** `test_a_progress_loop_leaves_the_event_loop_to_a_held_payments_writer` in crates/mobile/tests/test_proxied.py.
- **Cost.** Such a loop turns ten times a second until the body ends.
