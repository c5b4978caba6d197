# F268: a redirect to an equal URL looped

The third core tester found it. A backend redirected to the same query in sorted order, to a decoded path, to another port, or
through another URL and back. The edge gave its stored redirect for ever, and the payment never ran. No release has it.

**Cause.** The edge judged by bytes whether a redirect leads elsewhere, while the ledger knows a retry by its meaning.

**Fix.** The `location` is resolved and compared as the ledger compares: by host, and by canonical path and query. A redirect to
the same request frees the key, and leaves no note.

**The way back through another URL still loops.** The request that comes back is the same as a retry of the first, which must get
the first redirect. Telling them apart means following the notes to see that they close a circle, and then setting them aside.
That was not built. A second look found that it is not enough: only the circle's entry may reopen, or a late copy at another of its
URLs could run while the entry sends the payment elsewhere, and the entry's next redirect needs an address of its own.

**Cost.** None.

**Test.** `redirects::a_named_redirect_to_the_same_url_frees_the_key`. Three of the script's four forms pass.
