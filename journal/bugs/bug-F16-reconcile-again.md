# F16: A repeated `reconcile` freed a later attempt

The operator tester found it. A record truly said `ran=false`. The retry was charged and fell into doubt, and the same
command then freed that attempt too.

**Cause.** Only absent keys were checked against the list of claims. A `ran=false` row freed whichever claim the key had.

**Fix.** Both kinds of evidence pass one gate: the claim's ID is in the list, and its edge could not send it when it was
listed. A file of records that is older than the claim is refused too, for the operator who lists again and reuses the
export.

**Cost.** `ran=false` needs `--list` or `--rest-did-not-run`. The file's time is compared with the edge's clock, so skew can
keep a doubt until the next export.

**Test.** `doubts::a_repeated_reconcile_leaves_a_later_attempt_alone`.
