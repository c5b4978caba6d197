# F52: decoded replays were held outside the budget

The payments tester found it. Three connections that read nothing grew the edge by 357 MiB.

**Cause.** A replay was decoded whole into memory, with no charge.

**Fix.** It is decoded once in a lane to check it and learn its length, and again as the client reads. The connection is
charged for the decoder. So the limit could rise from 8 to 128 MiB.

**Cost.** Two passes in place of one, and 503 if the decoder does not fit.

**Test.** `payment_memory`, which peaked at 131 MB on a budget of 64 MiB before, and
`codings::a_replay_is_decoded_however_much_it_grows`.
