# F955: An app's own key from an old handle was forgotten

The outside test of payments found it. A handle of 0.2.0 was resumed, and its key ran again after the retention.

**Cause.** A handle that did not say where its key came from was read as drawn.

**Fix.** It is read as the app's own. So is one that 0.3.0 or 0.4.0 has stored again, which names no host.

**Test.** `own_keys::the_key_of_a_handle_that_does_not_say_is_the_apps_own`.

**Cost.** Each such key leaves its address.
