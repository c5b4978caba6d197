# Why a request cost a phone a sixth more

**Problem.** A phone's instructions for a request, as `bench/phone.py` counts them, had risen since 0.5.0. The rise came at about the time of [the call's machine](call-machine.md), which was blamed.

These are thousands of instructions a request, for 4 phones of `food_delivery` on `city`, with release builds. Two seeds differed by under 0.3%, but for the last row, which is the worse of 495 and 441.

| | All | The fleet's own | Client | QUIC and HTTP/3 | QPACK | Rest |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 550 | 121 | 161 | 149 | 64 | 55 |
| Before | 592 | 249 | 107 | 149 | 64 | 23 |
| With small futures | 495 | 155 | 104 | 150 | 63 | 23 |

The machine was not the cause. The client's own share had fallen, since it no longer decodes a whole query to look for `_method`.
The rise was one line of the profile: `memcpy` had 120 where it had had 27. The fleet's future for a request had grown to about 30 KB, and a spawn copies it three times.

That future held the client's. An `async fn` keeps a value that is passed to it beside the future that takes it on, so the `Call` was in it several times over.
Any app that spawns its requests paid the same.

Now the `Call` is boxed once, and so is the work of `send` and of `prepare`. `memcpy` is back at 26, and a test holds each public future to 1.5 KiB. The two changes were measured only together.

## What is left

A third of the count is the lab's own work, such as reading its workload. Of the library's 340, QPACK's search for a short block takes 63, the ciphers 33, and the socket's receive 17. No other function takes more than 10.
The run has one handshake for each 100 requests, which adds about 25.
