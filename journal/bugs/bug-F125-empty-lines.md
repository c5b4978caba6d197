# F125: Empty lines took quadratic time

The stress tester found it. Each 60 KB of line feeds before a request cost a second of a worker's time.

**Cause.** They went to hyper one at a time, and it parsed its whole buffer again for each.

**Fix.** They are dropped before hyper. The same could be done after any request whose end the reader could not find, since it then passed bytes on as
they came. The reader now resumes after a refused upgrade, and a response to any other such request closes the connection. Closing after a refused
upgrade too was tried first, and an existing test rightly failed.

**Cost.** A request with two `content-length` fields, or a like oddity, ends its connection.

**Test.** `memory::empty_lines_before_a_request_cost_next_to_no_time`, which took 2.6 s before.
