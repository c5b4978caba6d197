# F1323: Behind a compressing proxy, a payment that a restore had lost ended as not processed

The outside check of a record under load found it, behind Apache with `SetOutputFilter DEFLATE`. The app's own key had been charged.

**Cause.** The client looked for `may_be_lost:` in the body of a `stale`, and took any other body for a harmless reason. A late or replaced body did the same.

**Fix.** The edge names its reason in `larkwire-reason`. `Reason::of` reads that, or an earlier edge's body, and gives `NotKnown` for all that it does not recognise. The app's own key is then unknown. A drawn key cannot have been used before its call, so it is still stamped anew.

Shipped phones read only the body. So every request with a stamp now gets `may_be_lost` with the verdict `unknown`, as those of 0.2.0 did.

`no-transform` is no fix. Refusals to a phone that asks for end marks already had it, with `content-encoding: identity`, and Apache compressed them.

**Tests.** `refusals::a_stale_key_of_the_apps_is_not_processed_only_for_a_reason_that_was_read` and `own_keys::the_head_alone_says_that_a_key_may_be_lost`.

**Cost.** One header on each refusal. `may_be_lost` brings a phone no fresh stamp. If an earlier edge's `wrong_ledger` or `too_old` cannot be read, a payment with the app's own key ends as unknown, and the app has to send it again.

**Without the fix.** With an unread reason taken for a harmless one, the first test failed at the compressed `may_be_lost`. With only early phones told `unknown`, the second got `stale`.
