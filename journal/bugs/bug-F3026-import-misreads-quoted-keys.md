# F3026: `import` misread a key that CSV had quoted

**Found by** the outside test of the operator's tools.

**How it showed.** `sqlite3 -csv` with no heading wrote a quoted key with three quotation marks at each end. The import took that text, and the retry was charged again.

**Cause.** A list with no heading was read as raw lines, and any key that began with a quotation mark was excused.

**Fix.** The CSV library reads both forms. A key that still has a quotation mark at one end, once an edge's own unquoting is done, is refused. [The design](../recovery-by-evidence.md) has the checks that back the reader up.

**Cost.** A spreadsheet's tab-separated form of such a key is refused, since a database writes the same bytes for another key.

**Test.** `lists_csv_and_json_give_the_same_keys`, and `a_file_with_a_bad_line_changes_nothing` in `crates/cli/tests/it/import.rs`.
