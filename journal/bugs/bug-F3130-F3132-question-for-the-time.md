# F3130 and F3132: latest values never left, or left late, because of the question for the time

The outside test of the client library found it. None of 100 values arrived at five a second and a round trip of 300 ms. In a
tunnel, one with a limit of 2 s ran after 20 s.

**Cause.** The question ran inside the first value's future. A newer value cancelled it, and a value of another name waited for it
with no limit.

**Fix.** The question is a task of its connection, and each value waits for it until its own deadline. No write leaves once its
deadline has passed.

**Cost.** A question can outlive the value that raised it.

**Test.** `values_that_come_faster_than_a_round_trip_still_leave` and
`a_value_waits_for_anothers_question_only_until_its_own_deadline`.
