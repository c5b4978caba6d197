# F26: SQLite shards parted by spaces became one new ledger

The operator tester found it. With two paths in `LARKWIRE_LEDGER`, the edge made a folder named after the first, and ran 5 of
5 payments again.

**Cause.** Only URLs are split at spaces, and any missing folder is made.

**Fix.** A path that does not exist yet is refused if it looks like a list: a space, comma, semicolon, colon or backslash
after a file's name, before the start of another path, or at the end. So is one that starts with a quote or a bracket.
Splitting was rejected, since paths may hold spaces. Two relative names that do not exist and have no usual extension still
pass for one.

**Cost.** To use such a name for a new ledger, make the empty file first.

**Test.** `locations::paths_that_are_run_together_make_no_new_ledger`.
