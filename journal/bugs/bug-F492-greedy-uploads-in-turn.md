# F492: Connections that came in turn took nearly all of the spool

**Cause.** Each could take half of what was free, and a byte a minute kept it.

**Fix.** A connection that holds four times what is free gives way: its unfinished uploads get 503, as not processed. So a newcomer can have an eighth of the largest share.
Each upload checks that for itself, twice a second, so nothing has to find it on another worker.

**Limit.** A body that is whole keeps its file while its backend reads it, and a payment's response while its phone does.

**Test.** `whole_bodies::unfinished_uploads_that_take_the_disk_in_turn_give_way_to_a_newcomer`. It failed without the fix.
