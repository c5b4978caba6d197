# F3032: a restore from before `scope` renamed a host's payments

**Found by** the outside test of the design review's leads.

**How it showed.** A retry passed the loss under another `larkwire-payment`, and was charged again. The host could then never be per user.

**Cause.** A loss was taken to hold only payments. The restored charter said that the host was shared.

**Fix.** While a loss is open, a route with a `user` claims a shared key only at a host that some shard has noted. Such a note proves that the host was never per user.

**Cost.** A shared host that is newer than the backup, and has a `user`, gets 503 until the loss is accepted.

**Test.** `a_host_whose_scope_may_be_lost_takes_no_key_until_it_is_declared_again` in `crates/ledger/tests/it/restores.rs`.
