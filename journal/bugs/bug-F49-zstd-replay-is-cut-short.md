# F49: a zstd replay ended after its first frame

The specs tester found it. `amount: 1000` was replayed as `amount: 1`, with a length to match.

**Cause.** ruzstd's reader stops after one frame.

**Fix.** The decoder reads every frame, and passes over skippable ones. The decoders of deflate and br had the same fault
with bytes after their end, and now fail on them. A body that cannot be decoded whole is replayed as it was stored.

**Cost.** None.

**Test.** `codings::a_decoded_replay_has_every_frame`.
