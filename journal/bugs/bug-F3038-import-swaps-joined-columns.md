# F3038: `import` swapped the columns of joined exports

**Found by** the outside test of the operator's tools.

**How it showed.** The second export had `user,key`. Its rows were read in the first one's order, and those payments ran again.

**Cause.** A heading was known only by the first one's very text.

**Fix.** A row that names a key's column, or two of the heading's columns, is a heading. One with other columns than the first is refused.

**Cost.** A cell that is exactly `key` needs JSON.

**Test.** `a_file_with_a_bad_line_changes_nothing` in `crates/cli/tests/it/import.rs`.
