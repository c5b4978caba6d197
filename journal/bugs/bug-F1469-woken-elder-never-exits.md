# F1469: A paused edge never exited after a rollback to 0.4.0

The outside test of take-overs found it, with two edges of this release and then one of 0.4.0.

**Cause.** An heir of 0.4.0 confirms no removal once it has left its elder behind. The elder knew such an heir by having no pidfd, but still had that of the second edge, which had exited.

**Fix.** An heir sends its pidfd with the note that deposes. The elder stops waiting if that note has none and no heir that it knows lives.
Asking only whether one lives would not do: a later heir's pidfd may come after the note, and its cache must be waited for.

**Cost.** None known.

**Test.** The command's `take_over::rollbacks::an_old_edge_that_was_left_behind_after_a_rollback_exits`.
