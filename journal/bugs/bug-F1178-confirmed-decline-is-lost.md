# F1178: Confirming a stored decline destroyed it

The outside test of upgrades and operators' commands found it. After `resolve --ran --status 402`, retries were told that the payment was completed.

**Cause.** Any word of an operator replaced the sealed response.

**Fix.** The error's own status, with no body, only marks the record as final. A stored error needs `--status`, since the default made it a 200.

**Test.** `freeing::a_stored_error_that_is_confirmed_keeps_its_response_and_is_final`.

**Cost.** Up to two bytes at the end of such a record, which 0.4.0 ignores.
