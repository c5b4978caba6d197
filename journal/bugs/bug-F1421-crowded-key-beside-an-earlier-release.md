# F1421: beside an edge of 0.4.0, most payments with a key that many users share got 503

The outside test of payments found it. With 20,000 users on key `1` and 50 more each second, 606 of 750 failed on PostgreSQL.

**Cause.** F1185's fix read every user's row of the key for each attempt, four attempts at a time.

**Fix.** All lookups that wait for one key share its next search. None joins one that has begun, which may have passed its row. A result is dated no earlier than its handle's stamp, so the secret is tried only on later rows.

**Test.** `ties::handles_of_any_age_share_the_search_of_a_crowded_key`.

**Cost.** In that run none fails now. Such payments take 0.54 s at the median and 0.88 s at most, in a debug build on a busy machine, against 0.01 s with no edge of 0.4.0. Those with other keys take 31 ms in place of 5. The time grows with the key's users, and each crowded key needs its own search, so very many such keys at once can still get 503.
