# F65: An answered PUT or DELETE ran again when its body was cut

The leads tester found it. The app had its 200, the resource was written anew, and then the first body broke off. The client
fetched it again, which undid the later write.

**Cause.** A broken body was fetched again for any idempotent method.

**Fix.** What is proved of a call's past now has a third value, `Answered`. After it only a read, or a payment, whose ledger
replays it, is fetched again. The mark `SafeToRunLate` does not allow it.

**Cost.** A write's body that breaks off is an error.

**Test.** `writes::a_write_that_has_been_answered_is_not_fetched_again`.
