# H22: Unmarked downloads took the streams that are kept for rides

It was on the list of recorded bugs, as was entry 37. We left 1,200 responses unread, whose paths had no digit or dot and which had no priority.
Payments and rides marked `u=1` then waited 30 s for a stream, and ended as not processed.

**Cause.** Each download was a family of its own, and so was guessed to be interactive. Guesses could take all of the kept streams.

**Fix.** A GET with no priority takes a kept stream only while such GETs hold under half of them. Our first try limited all open requests. That
blocked rides in an older test, most likely because responses that have arrived unread count as open after the server has freed their streams.

An unmarked read still waits in that state, and no fix for that is possible: until its response comes, it looks like the next download.

**Cost.** A count over the open requests for each unmarked GET, once only kept streams are left. Not measured.

**Test.** `stalls::marked_rides_and_payments_pass_stalled_responses_whatever_their_paths`.
