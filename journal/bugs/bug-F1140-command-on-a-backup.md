# F1140: A command on a restored backup could end the witness

The outside test of the ledger's fixes found it. No release has it.

**Cause.** Any later charter with an identity that the machine had not seen passed for an announced loss.

**Fix.** The seat's term must be [dated](bug-F1135-replaced-shard-stops-every-shard.md) after the witness's charter.

**Cost.** After a loss that was only accepted, or announced by 0.4.0, a machine that was off declares it again. A term with no date passes by chance: once in 139 for each year between the two charters.

**Test.** `witnesses::a_command_on_a_backup_of_an_unwitnessed_identity_does_not_hide_its_loss`.
