# F972: A handle gave its receipt to another user's token

The outside test of leads found it, on a shared host with `user`.

**Cause.** The secret opens a record whoever is signed in.

**Fix.** A record ends with a keyed fingerprint of its user. A caller whom the same claim and issuer name otherwise learns only that it ran. The lock is as before, so retries across the upgrade open it.

**Test.** `scopes::on_a_shared_host_a_user_only_locks_the_response`.

**Cost.** 13 bytes for each payment with a user. Records of 0.4.0 have no fingerprint.
