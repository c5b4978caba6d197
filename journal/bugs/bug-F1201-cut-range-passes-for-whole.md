# F1201: Behind a proxy, a cut answer to a range or an early read passed for whole

Reading the fix of F1122 showed it. This is fixed only in part.

**Cause.** Those reads asked for no end mark.

**Fix.** [They do](../end-marks.md#ranges-and-early-data-f1201).

**Test.** `relays::a_proxys_clean_end_does_not_make_a_cut_range_whole`. Early data has none, since no proxy in the tests takes it.

**Cost.** A read is sent again if a proxy cuts its range from a response with no length.

**Left.** That second read, other clients, and phones and edges up to 0.4.0.
