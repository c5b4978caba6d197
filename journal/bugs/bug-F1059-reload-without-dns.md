# F1059: A reload while DNS was down emptied the directory

The outside test of take-overs found it. Its addresses fell from 3 to 0.

**Cause.** What names had resolved to belonged to a task that each reload replaced.

**Fix.** The edge keeps that, and offers it to its heir. Both still look each name up at once.

**Cost.** None. An offer holds about 2,000 names.

**Test.** The command's `take_over::open_work::the_directory_keeps_names_that_have_stopped_resolving`.
