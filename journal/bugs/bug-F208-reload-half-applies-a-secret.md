# F208: a reload applied half of a new secret, and did not say so

The operator tester found it. After `secret_file` had changed, the log said plain "reloaded". Phones that connected afterwards
took 10 s to notice the next restart, since they held reset tokens of the old secret.

**Cause.** Connection IDs, resets and address tokens keep the keys that the server started with, but the secret was missing from
the settings that need a restart.

**Fix.** A reload compares a key that derives from the secret, and names `secret_file` as it does any setting that it cannot
apply. With no such file, a new `key` changes the secret in the same way, and is named too. Open connections are steered by
their IDs, so that key cannot change under them.

The one restart that brings in a new secret still cannot reset the connections from before it. That would take the old secret.

**Cost.** An edge with no `secret_file` logs a warning when its certificate is renewed with a new key.

**Test.** `operations::a_reload_names_a_new_secret_among_what_needs_a_restart` and
`operations::a_reload_swaps_routes_and_certificates_under_open_connections`.
