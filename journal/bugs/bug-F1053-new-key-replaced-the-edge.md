# F1053: A certificate with a new key replaced the whole edge

The outside test of reloads and take-overs found it. Event streams were cut 30 s after a renewal.

**Cause.** The warning of F208 named the key's secret among the settings that need a new edge, and `--reload` started one for any such name.

**Fix.** Only `secret_file` counts. A new key still logs the warning.

**Cost.** With no `secret_file`, the restart after a renewal cannot reset earlier connections, as after SIGHUP.

**Test.** The command's `take_over::reloads::a_certificate_with_a_new_key_changes_in_place`, which failed before.
