# F118: Short messages from an HTTP/2 backend held eight times their charge

The stress tester found it. Events of 24 bytes to phones that had stopped reading took the edge far past its budget.

**Cause.** h2 keeps each unread frame in some 250 bytes, and the edge charged only the window.

**Fix.** Frames are gathered as they come, and handed on in pieces that the client has room for. Gathering alone left the test
at 11 MB, since h2 reads a whole burst first. So reading also pauses every 128 frames. With the fix of F119, the test's peak
fell from 92 MB to 1.4 MB.

**Cost.** A task for each response that does not come with its head, and a copy. Speed was not measured.

**Test.** `memory::no_connection_makes_the_edge_hold_more_than_its_limit`.
