# F1321: A receipt from before the upgrade went to another user's login

The outside check of a record under load found it. Alice paid at an edge of 0.4.0, and the new edge gave her receipt to her handle under Bob's token.

**Cause.** A record with no owner, or with one under another claim or issuer, passed for anybody's.

**Fix.** `Login` has a third value, `Unproven`. Without a comparable owner, the payer is shown by an address that holds the user, or by the first attempt's credentials. Anyone else gets 410 `completed`. For a stored error it is 403 `taken`, since the payer could read "it ran" as a success.

**Tests.** `logins::a_row_that_names_no_user_needs_the_credentials_that_made_it`, and `upgrade::an_old_record_is_replayed_to_its_secret_in_any_scope_and_spelling` for format 1.

**Cost.** The payer with a renewed token is refused too, until the record expires. That holds for what 0.4.0 stored on a shared host, and after a route gains `user` or changes its claim or issuer. Such a record has only a mask made from the old token, so Alice with a new token and Bob look the same. Refusing both withholds a receipt, and nothing runs twice.

**Not chosen.** Refusing only earlier releases' records needs a mark on every new one, and leaves a second issuer's user with the first one's receipt.
