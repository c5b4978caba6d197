# F3405: a row with the cell "Key" was taken for a heading

**Found by** the outside test of the restores' fixes.

**How it showed.** `import` refused a sound export in which a customer had bought a key.

**Cause.** The search for a second heading looked at every cell.

**Fix.** A line of the right width is a row if its key or attempt cannot be a column's name.

**Cost.** A row whose key could be a name, such as `order1`, is still refused beside such a cell. The message now has a remedy for it.

**Test.** `a_row_is_no_heading_whatever_its_other_columns_say` in `crates/cli/tests/it/import.rs`.
