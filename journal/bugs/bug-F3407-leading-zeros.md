# F3407: an import missed users whose leading zeros a column had dropped

**Found by** the outside test of the restores' fixes.

**How it showed.** The customer `004217` was exported as `4217`, and the retry ran again after the recovery.

**Cause.** One customer with no leading zero satisfied the check of the overlap.

**Fix.** If no number in a column begins with a zero, each key or user is also stored with zeros, at every longer width in that column. For IDs of one width, either some row shows that width, or no row matches and the import is refused.

**Cost.** More addresses for numbers of uneven length, and such rows stay in memory until the file is read. With IDs of several widths, a width that no row shows is missed.

**Test.** `numbers_get_their_leading_zeros_back_unless_the_file_has_kept_them` in `crates/cli/tests/it/import.rs`.
