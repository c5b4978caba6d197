# F958: A key that a spreadsheet had changed was freed

The outside test of double runs found it. `1E3` came back as `1000`, which was an earlier order of the same user.

**Cause.** A key was freed by its absence from the file, and the checks for changed keys could only guess.

**Fix.** Absence frees nothing ([design](../only-a-record-frees.md)).

**Test.** `freeing::a_key_that_the_export_has_made_into_another_is_not_freed`.

**Cost.** `--rest-did-not-run` is refused, so scripts need a query that gives `ran`.
