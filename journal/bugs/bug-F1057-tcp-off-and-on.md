# F1057: New connections hung when `tcp = false` was taken back at once

The outside test of take-overs found it. A third of them got no TLS answer.

**Cause.** The second edge dropped the listeners, and the third bound new ones beside those that the first still held.

**Fix.** An edge without TCP keeps the listeners for its heir until no elder is left.

**Cost.** None.

**Test.** The command's `take_over::open_work::tcp_can_be_turned_off_and_on_while_the_first_edge_lives`.
