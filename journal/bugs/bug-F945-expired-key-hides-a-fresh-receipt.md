# F945: Another user's expired key hid a fresh receipt

The outside test of operators' tools found it. A retry got 410 `forgotten` 8 s into a retention of 25 s.

**Cause.** Old rows answered before the key's own. A stranger's row lets the key run while it is live, and bars the text once only its address is left.

**Fix.** If old rows bar a key that has a row of its own, that row answers.

**Test.** `readings::among_crowds_of_users_each_key_has_one_reading`.

**Cost.** One more read when old rows answer.
