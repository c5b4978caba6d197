# F285: `ledger show` called a redirect that had not run completed

The second operator tester found it. No release has it.

**Cause.** A named redirect was a settled row among its key's records.

**Fix.** It is a note apart from them, which no command shows ([F267](bug-F267-copies-after-a-redirect-get-422.md)).

**Cost.** None of its own.

**Test.** `redirects::a_redirect_leaves_the_keys_own_address_to_the_payment`. The script passes.
