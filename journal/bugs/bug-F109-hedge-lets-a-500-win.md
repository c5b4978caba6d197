# F109: A hedge's quick failure replaced a good answer

The reports tester found it. The second backend failed the copy at once with 500, 504 or 429, and the good attempt was
cancelled.

**Cause.** Only 502 and 503 counted as bad.

**Fix.** Answers have grades. Only a status under 400 wins at once. A 4xx, which may be a replica's lag, is kept until the first
attempt fails or its backend is ejected. Failures never win.

**Cost.** A hedge no longer speeds up a read whose answer is a 4xx.

**Test.** `second_tries::a_hedge_replaces_no_answer_with_a_worse_one`.
