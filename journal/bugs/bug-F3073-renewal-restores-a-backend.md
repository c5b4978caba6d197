# F3073: a renewal brought a removed backend back

The outside test of the operator's tools found it. For a quarter of a second, payments went to a backend that `backends_file` had
dropped.

**Cause.** That of [F3058](bug-F3058-renewal-restores-a-key.md), for the list of backends.

**Fix.** A pool keeps its list if that was read later than the settings' copy.

**Cost.** None.

**Test.** `crates/edge/tests/it/other_ways.rs`: `settings_that_were_read_before_a_backend_was_removed_do_not_bring_it_back`.
