# F178: One lost MAX_DATA delayed uploads by most of a round trip

The wire tester found it. Of twenty uploads on a clean path of 300 ms, eight were up to 230 ms late after one lost packet that
held no stream's data.

**Cause.** Credit got no early copy on a link that had lost little or nothing, and every upload waits for the same frame.

**Fix.** Credit always gets a copy, 12 ms later at the least care. The acknowledgement of an older grant used to cancel the
copies of a newer one, and now does not. That holds with `repair` off too, where a lost grant had cost up to 224 ms.

The first attempt's test measured the link first, and so hid two more causes on a new link:

- A lost first acknowledgement cost 42 ms: the next came 26 ms later, and the ramp built on that. A first flight that will fill the window now asks for one every 10 ms.
- Credit came in steps of 32 KiB. A copy that was 12 ms late moved all later steps, and the last upload waited 70 ms for one more. While a window that cannot grow
  holds the peer back, a step is now a 64th of it.

Three ideas failed: repeating a lone acknowledgement on a timer gained nothing, limits on a fixed grid left a slip of 168 ms, and credit with every acknowledgement made it worse.
Steps of an 8th, a 16th and a 32nd each left a few slips of 30 to 86 ms, where an upload's end fell in the step that a flight left behind.
A 64th is under two packets of the usual window, so that is rare, but it is not impossible.

**Cost.** One small packet for each grant, which is one for each 32 KiB of a slow upload. In the simulator (100 phones for 60 s,
two seeds, geometric means over the six recorded links) waits and bytes are within 0.4%. While such a window holds an upload back, there is a grant for each 2 KiB.

**Test.** `one_loss::a_lost_grant_of_credit_delays_no_upload` loses each of the server's datagrams in turn, on a new and a measured link, with and without repair.

## The rest was looked for, and not found

The known issues listed a rare slip even with steps of a 64th, by reasoning. We ran that test on 27 more workloads: 7 to 200 uploads of 1.5 to 64 kB,
round trips of 150 to 800 ms, uplinks of 2 to 50 Mbit/s, and windows of 128 to 512 KiB. No lost datagram delayed any upload by more than the test's 28 ms.
With steps of an 8th, each of four workloads had 2 to 16 such losses, of up to 102 ms, so the search can see them. That is no proof, and it had no jitter. The entry is dropped.
