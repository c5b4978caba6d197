# F3027: `import` took users that a spreadsheet had changed

**Found by** the outside test of the operator's tools.

**How it showed.** `josé` in Windows-1252, and an ID that had become `1.08437E+20`, were imported. Both users paid twice.

**Cause.** Only keys were tested for rounding, and bytes that are not UTF-8 were passed on.

**Fix.** One function judges keys, hosts and users. It refuses rounded numbers, and text that is not UTF-8. [The design](../recovery-by-evidence.md) has the checks that back the reader up.

**Cost.** A user who really is `17.0` needs JSON.

**Test.** `a_file_with_a_bad_line_changes_nothing` in `crates/cli/tests/it/import.rs`.
