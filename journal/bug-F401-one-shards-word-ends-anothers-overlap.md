# F401: `--old-stores-stopped` for one shard speaks for all

The tester of the operator's fixes found it. Shard 1 was replaced while an edge was cut off with its old store, and shard 0 was then restored as the manual says.
All that the cut-off edge charged ran again. F24's fix brought the flag.

**Cause.** `end_overlap` goes over every shard, and the command does not pass it `--shard`.

**It is open.** It came too late for a fix to be tried. The tester suggests ending only the named shards' time.
