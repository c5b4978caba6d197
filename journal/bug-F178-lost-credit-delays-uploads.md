# F178: One lost MAX_DATA delayed uploads by most of a round trip

The wire tester found it. Of twenty uploads on a clean path of 300 ms, eight were up to 230 ms late after one lost packet that
held no stream's data.

**Cause.** Credit got no early copy on a link that had lost little or nothing, and every upload waits for the same frame.

**Fix.** Credit always gets a copy, 12 ms later at the least care. The acknowledgement of an older grant used to cancel the
copies of a newer one, and now does not. With `repair` off there are no copies of any kind, so there a lost grant still costs a round trip.

The first test started its uploads on a link that had not been measured. There the loss of the very first acknowledgement cost
46 ms, before and after the fix, since the congestion window was full. That is not mended. The test now measures the link first.

**Cost.** One small packet for each grant, which is one for each 32 KiB of a slow upload. In the simulator (100 phones for 60 s,
two seeds, geometric means over the six recorded links) waits and bytes are within 0.4%.

**Test.** `one_loss::a_lost_grant_of_credit_delays_no_upload` loses each of the server's datagrams in turn.
