# F73: Over TCP, the keep-alive killed a connection on which data flowed

The client tester found it. After one stall of 1.5 s, a download was cut 9 s later while bytes arrived at full rate.

**Cause.** hyper timed the answer to its ping, which waited behind the response.

**Fix.** The client now drives h2 itself (see [F67](bug-F67-goaway-repeats-a-post.md)). It pings after a second of quiet, and ends
the connection only when nothing at all has come for the silence limit.

**Cost.** None seen.

**Test.** `http2::a_connection_ends_at_the_silence_limit_and_never_while_data_flows`.
