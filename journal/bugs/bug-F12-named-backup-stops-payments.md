# F12: A named base backup stopped a lone server's payments

The specs tester found it. The edge took the backup for a standby that commits did not wait for.

**Cause.** Backups were known by two literal names.

**Fix.** They are now also known by PostgreSQL's report of their progress and by their temporary slot, which any role can see. A renamed `pg_receivewal` has neither.
It is known by not replaying, which takes `pg_read_all_stats`. Without that it still stops a lone server's payments, and the log names the grant.

**Cost.** None seen.

**Test.** `streams::a_named_backup_stops_no_payment_with_or_without_a_standby`.
