# F21: After a restore, the client ran an app's own lost key again

The leads tester found it. After a restore and `identity --change`, curl's retry got 412 `may_be_lost`, and the same key from
Larkwire's client was charged again.

**Cause.** The client put today's stamp on a key that it had not drawn. A stamp says that no attempt is older, and so lifted the
refusal.

**Fix.** A handle records whether the app chose its key, and every stamped attempt under such a key carries `larkwire-drawn: no`.
The ledger refuses it while it may have lost keys, as it does a key with no stamp. The call ends as unknown, since an earlier call
may have run the key. Sending the first attempt with no stamp was considered and dropped: if its refusal were lost, the stamped
retry would run.

**Cost.** After lost commits, apps with keys of their own are refused until the retention has passed or the operator accepts the
loss. It needs the new client and the new edge: an old client's own key cannot be told from one that it drew.

**Test.** `own_keys::after_lost_commits_an_apps_own_key_is_unknown_and_a_drawn_one_runs`, in the edge's suite. With the mark
ignored, the payment reached the backend.
