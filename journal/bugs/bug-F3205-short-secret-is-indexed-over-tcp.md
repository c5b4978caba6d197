# Over HTTP/2, a one-time code entered the header table

The outside test of the core found it. A right guess took 45 bytes, and a wrong one 54.

**Cause.** Only QPACK's encoder knew which fields must stay out.

**Fix.** `Sensitivity::may_index` is the one rule. Every HTTP/2 head and trailer section passes it, from clients, from servers and
towards backends.

**Cost.** Such values are spelled out each time.

**Test.** `a_short_secret_comes_never_indexed_over_http2_in_both_directions`.
