# F1067: A response that its backend paced sent the phone to TCP

The outside record of requests found it. After one slow response, a phone on a sound link stayed on TCP for minutes.

**Cause.** The client compared the two transports by repeating the app's reads, so a backend's pace passed for the link's.

**Fix.** That of F905: [a measurement asks the edge for padding](../true-outcomes.md), and sends no request of the app's.

**Cost.** That of F905.

**Test.** Its case showed on 0.4.0, and passes now. It has no test of its own in the ordinary suites yet.
