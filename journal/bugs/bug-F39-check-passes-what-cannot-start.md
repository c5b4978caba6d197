# F39: `edge --check` passed files with which the edge could not start

The operator tester found it. A missing `sslrootcert`, a bad option or port in the URL, and `key_retention = "500ms"` all
passed.

**Cause.** The check looked only at the URL's scheme.

**Fix.** It runs the code with which the edge checks its options and parses its locations. For SQLite it also looks at the
file, or at the folder in which that would be made, and writes nothing.

**Cost.** None.

**Test.** `edge::check_refuses_a_ledger_with_which_the_edge_cannot_start` in the command's suite.
