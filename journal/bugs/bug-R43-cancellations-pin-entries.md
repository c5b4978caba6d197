# R43: Hundreds of cancellations can pin table entries

It is entry 43 of [the recorded bugs](../recorded-bugs.md), from [qpack-policy](../qpack-policy.md). A block that is encoded for a stream which the peer has already cancelled is never acknowledged, so its entries stay for the connection's life. **It is open.**

**Cause.** The encoder remembers only the 255 highest cancelled streams, which bounds its memory.

**No fix was tried.** Only compression suffers.

**Test.** `a_block_encoded_after_hundreds_of_streams_were_cancelled_pins_nothing`, expected to fail.
