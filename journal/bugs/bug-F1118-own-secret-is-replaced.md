# F1118: The client silently replaced a caller's own `larkwire-secret`

The second outside test of clients showed it. A retry under a new token got 403.

**Cause.** Each call with no handle draws a secret.

**Fix.** Such a write is refused unsent, and its error names `prepare`.

**Cost.** None is known.

**Test.** `retries::a_secret_of_the_apps_own_is_refused_and_not_replaced`.
