# R41: A loss in the handshake or over TCP delays every stream

It is entry 41 of [the recorded bugs](../recorded-bugs.md), from the guarantees of 0.2.0. The promise is that a lost packet delays only the streams that need it. **It is open.**

**Cause.** Every stream needs the handshake, and TCP delivers in one order.

**No fix was tried.** Copies of the handshake shorten the wait, and cannot remove it.

**Test.** The case `leads/handshake_loss_delays_every_stream.py`, expected to fail.
