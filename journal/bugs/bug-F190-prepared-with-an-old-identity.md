# F190: A prepared payment named a ledger's former identity

The core tester found it. After `ledger identity --change`, each connected phone's next prepared payment got `wrong_ledger`, and
its handle could never run.

**Cause.** `prepare` used the stamp that the connection had last heard, and a handle that the app holds can never take another.

**Fix.** `prepare` asks the edge, unless the connection heard its stamp in the last second. A change between `prepare` and `send`
still ends as not processed.

**Cost.** A round trip for `prepare`, as a sharded ledger already had. Payments that are only marked pay nothing.

**Test.** `payments::a_prepared_handle_has_the_ledgers_present_stamp_however_old_the_connection`.
