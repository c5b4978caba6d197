# F149: `reconcile` took a truncated export for a whole one

The disks tester found it. A CSV was cut inside its fourth row. One retry got half a receipt, and six payments were freed
and charged again.

**Cause.** The end of the file was taken for the end of a row, and for the end of the records.

**Fix.** An open quote is refused, and so is a last line with no line end if it ends in a field that is used. A cut between
two lines cannot be seen, so absence frees nothing unless the export is shown to be whole: by `--count`, by `psql`'s footer,
or by being one JSON array. A count alone would not do, since a file that is cut in its last row has the right count.

**Cost.** `--rest-did-not-run` needs one more query for most forms. A whole file with no last line end may be refused.

**Test.** `doubts::an_export_that_is_cut_anywhere_frees_nothing_and_stores_no_half`.

## What was left

In a bare list, an unknown heading such as `id` counted as a record, and so hid the loss of one line from `--count`. The second fix to F234 ends
this with no rule about headings: the ledger holds no key `id`, so nothing is freed.

**Test.** `freeing::an_export_with_a_key_that_the_ledger_does_not_hold_frees_nothing`.
