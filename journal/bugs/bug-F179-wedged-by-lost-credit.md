# F179: A download stopped for good when copies of its credit were lost

The wire tester found it. An app let a download's window fill and then read it quickly, while the uplink faded for 150 ms.
No further byte came on 14 to 19 of 48 phones, and the request failed after 61 s.

**Cause.** A copy of a credit frame announced the limit of that moment, which could be higher than the original's. A lost copy
is never sent again, so the receiver believed that it had given credit which the sender never got. BLOCKED frames were ignored.

**Fix.** Only a frame that is sent again when lost raises a limit, for all three kinds. A copy repeats the last limit. A peer
that is blocked at an older limit is also told the current one again. Sending lost copies again was rejected: each would get
copies of its own, which at 20% loss nearly sustains itself.

**Cost.** None that shows. In the simulator (100 phones for 60 s, two seeds, geometric means over the six recorded links) waits
and bytes are within 0.3%.

**Tests.** `credit::no_limit_is_raised_by_a_copy_which_would_not_be_sent_again` and
`a_peer_that_is_blocked_at_an_old_limit_is_told_the_new_one_again`, in the QUIC crate.
