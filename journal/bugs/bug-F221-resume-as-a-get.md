# F221: A resume that was sent as a GET looked like the payment's outcome

The second client tester found it. `--status` said to resume by leaving it out. With no `-d` that is a GET, which got 200 with no
verdict for a payment that never ran.

**Cause.** The client took a handle on any method, and an edge forwards a read as it is.

**Fix.** A handle on a read is refused, unless that is a query to the edge. The command now says to give the method and body.

**Cost.** None.

**Test.** `scope::a_read_under_a_handle_is_refused_as_its_answer_would_pass_for_the_payments`.
