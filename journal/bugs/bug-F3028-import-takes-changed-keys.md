# F3028: `import` took keys that a column had changed

**Found by** the outside test of the operator's tools.

**How it showed.** A `bytea` column exported keys in hexadecimal, and a `uuid` column made capitals small. Both payments ran again.

**Cause.** Nothing compared the file with the ledger.

**Fix.** The form of `bytea` is refused, and a UUID is stored in both cases. After a loss, some key of each host must match the ledger's own. [The design](../recovery-by-evidence.md) has the checks that back the reader up.

**Cost.** A UUID takes two kept addresses. Each key is read before it is written.

**Test.** `a_uuid_stays_used_in_both_letter_cases`, `after_a_loss_a_file_must_overlap_with_the_ledger`, and `a_file_with_a_bad_line_changes_nothing` in `crates/cli/tests/it/import.rs`.
