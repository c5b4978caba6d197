# F3122: a cancelled `enqueue` stored its entry after `pending` had left it out

The outside test of the client library found it. An app that stored the entry again paid 12 of 20 trips twice.

**Cause.** The wait for the folder's lock ran on a thread, which outlived the call and raced later ones.

**Fix.** A call waits for the lock in its own future, and hands its work to a thread only with the lock. Calls of one `Outbox`
also wait in a queue.

**Cost.** One more hand-over to a thread for each call.

**Test.** `a_cancelled_entry_is_listed_or_is_never_stored` and `entries_that_are_added_at_once_keep_the_order_of_their_calls`.
