# F14: `reconcile` freed payments whose rows it could not split

The operator tester found it. Given the default output of `psql` or `sqlite3`, `--rest-did-not-run` said "did not run" of
every doubt, and each retry was charged again.

**Cause.** The delimiter was guessed from three, and any first line of one cell made the file a list of keys. Each whole row
was then a key that matched nothing, and no match was taken for absence.

**Fix.** Absence no longer rests on the parser. Every row's raw bytes are searched for every doubt's key, in any case and
with any punctuation, also escaped, in hex or rounded. A hit outside the key's own record keeps the doubt. The reader now
takes the delimiter that sets a key's column apart, reads bars, borders and `psql`'s footer, and refuses a line of a bare
list that is not one key.

We ran 23 forms of real `psql` and `sqlite3` output, with three sets of columns each, and 100 variants of clean files. Each
gave the clean file's result or was refused. No file from a real spreadsheet was tried. An export of hashed keys, or of the
wrong day, still looks like absence.

**Cost.** A short key can match by chance, and stays in doubt. A `body` is refused in forms that pad or escape it. The
search's time was not measured.

**Test.** `doubts::the_plain_output_of_databases_is_read`, `rows_that_cannot_be_split_change_nothing` and
`a_key_that_the_export_has_moved_or_changed_is_not_freed`.
