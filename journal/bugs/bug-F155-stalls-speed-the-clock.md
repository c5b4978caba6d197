# F155: Slow shards made the clock run fast

The disks tester found it. With answers that stalled in turn, the clock moved 114 s in 100 s.

**Cause.** A tick paired a shard's time from before the stall with the other shards' time from after it, so the stall was
counted twice.

**Fix.** A tick uses the other shards' time as it was when its batch was sent. What an edge of 0.2.0 still gains this way
ages no key (F13).

**Cost.** None.

**Test.** `aging::slow_answers_do_not_make_the_clock_run_fast`, which saw the clock 922 ms ahead before the fix.
