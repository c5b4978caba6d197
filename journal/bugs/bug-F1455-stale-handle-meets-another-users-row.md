# F1455: a stale handle got another user's receipt, or took a doubt over

The outside test of payments gave the lead, and the ledger's tests showed it. A guest's handle had paid, and then expired or been lost in a restore. Under a member's login it met the member's row for an equal request.

**Cause.** The look under other users answered that it could not tell. Replays and take-overs stopped only for `taken`.

**Fix.** Both go on only if the handle is shown to have run for nobody else. That is judged by its stamp alone, so a fresh handle gets its receipt while a loss awaits acceptance.

**Test.** `ties::an_expired_handle_gets_nothing_from_another_users_row` and `ties::a_freeing_does_not_excuse_the_loss_of_another_users_payment`.

**Cost.** On a per-user host, a stale second handle gets 412 in place of the receipt. A stale handle's doubt needs an operator, even under `backend_deduplicates`.
