# F1264: a redirect for a final slash was not followed if its escapes were spelled otherwise

The outside test of the ledger's fixes found it, with Flask and FastAPI. It was never released.

**Cause.** [F965's fix](bug-F965-redirected-payment-never-runs.md) compared the two URLs' bytes.

**Fix.** It compares the form that a payment's fingerprint uses, and sends the client's own spelling.

**Cost.** None.

**Test.** `redirects::it_is_followed_in_the_clients_spelling_if_the_backend_has_another`, which failed first.
