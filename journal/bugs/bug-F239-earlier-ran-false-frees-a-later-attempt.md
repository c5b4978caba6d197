# F239: an earlier attempt's `ran` false freed a later attempt that had charged

The ledger's fix tester found it. A backend logged a row for each attempt, the export lost its last line, and the payment was charged
twice. The fixes to F16 and F149 had left this.

**Cause.** Only a key with no record needed an export that was shown to be whole.

**Fix.** Every key that is freed needs one. Asking only for keys that an operator freed before was rejected: an edge frees keys too, and
leaves no note.

**Cost.** Freeing by `ran` needs `--count`, unless the file is one JSON array or ends in `psql`'s count. So F16's case no longer
runs as written. A copy that passes `--count 1` to both of its commands passes.

**Test.** `doubts::an_earlier_attempts_row_frees_nothing_in_an_export_that_may_be_cut`.
