# R43: Hundreds of cancellations can pin table entries

It is entry 43 of [the recorded bugs](../recorded-bugs.md), from [qpack-policy](../qpack-policy.md). A block that is encoded for a stream which the peer has already cancelled is never acknowledged, so its entries stay for the connection's life.

**Cause.** The encoder remembers only the 255 highest cancelled streams, which bounds its memory.

**Fix.** The encoder also keeps the highest stream that has left that list, and treats every stream up to it as cancelled. A block on
such a stream spells its fields out, which costs bytes only for a stream that is older than 255 cancellations.

**Not built.** Keeping "cancelled" in each stream's own state is exact, but a cancellation can come before its stream has any state, so
the list would have stayed beside it.

**Test.** `a_block_encoded_after_hundreds_of_streams_were_cancelled_pins_nothing`, which was expected to fail until then.
