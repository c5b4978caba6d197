# F1175: A reading took SETTINGS past what quiche accepts

The outside test of upgrades and operators' commands found it. Nine shards and six keyed routes gave 277 bytes, and quiche failed every request.

**Cause.** Each kind of setting had its own limit, and nothing added them up.

**Fix.** The reading comes last, and only if the whole fits 256 bytes. Otherwise one setting says that it was left out, and the client asks.

**Test.** `shards::settings_fit_what_quiche_takes_and_each_handle_has_a_reading` in the edge. A unit test adds up the longest of all other settings.

**Cost.** From about 7 shards, or fewer with many keyed routes, a connection's first payment waits one more round trip. That began at 17 before.
