# Where a header block waits

A block cannot be decoded until all of it has arrived, and every insert that it needs. Until then it is memory
that the peer controls, on as many streams as it may open.

## Options

1. **Leave it unread in QUIC's buffers**, which was the plan. Flow control then bounds it for free. But noq cannot
   say how much has arrived without reading it, so a partial block has to be read anyway. And an unread block of
   20 bytes keeps its whole packet alive.
2. **Read it, under a budget of its own**, and reject requests past the budget. A stock client that interleaves 200
   literal heads of 1.4 kB is within its rights and would be rejected. Making streams queue for the budget instead
   lets one lost packet hold up strangers. Neither was built.
3. **Read it, and shrink the connection's receive window by what is held.** The bound is then the window, as in the
   first option, and the block sits in a buffer of its own size. This is what runs. The window shrinks by 4 KiB or
   more at a time, so that the usual few blocked bytes cause no MAX_DATA frame.

## What the counting allocator said

The test's peer withholds its inserts, fills every blocked stream that it may with a body, and sends all other
streams a head that lacks its last byte. These figures are for 512 streams and a 256 KiB window.

| Version | Stated bound | Measured |
| --- | --- | --- |
| First | 381,020 | 855,957 |
| Request state boxed, buffers grown exactly | 348,252 | 698,967 |

Three guesses were wrong.

- **That data is what takes the memory.** An open stream costs about 670 bytes before it holds any, half of them in
  noq. At 512 streams that is more than the window. The bound now counts it, and the defaults went down to 384
  streams and a smaller window, so that a whole connection fits in 1 MiB.
- **That an inline map is the cheap one.** 512 requests of about 330 bytes sat in a table of 1,024 slots.
- **That `Vec`'s doubling is harmless.** Credit that is already granted cannot be taken back, so buffers that doubled
  as the last of it arrived passed the bound.

## Two faults of the third option

- **The window could be pumped up.** The charge first moved whenever the held bytes crossed a multiple of 4 KiB. noq
  grants credit as soon as a window grows, but takes it back only out of later reads. A peer that held 4,095 bytes,
  and then added and reset one more byte 150 times, had 724,098 bytes of credit in a window of 131,072. The charge now
  rises only by bytes that were read since it last changed.
- **Partial blocks could fill the window**, and then none could complete. Of 60 heads of 8 kB, sent a packet from each
  in turn, none was served or refused in 10 s. So a part of the second option came back: past three quarters of the
  window, a request whose head is still partial is rejected as not processed.
