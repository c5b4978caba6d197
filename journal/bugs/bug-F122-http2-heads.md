# F122: HTTP/2 heads took memory before they were charged

The stress tester found it. 1.1 MiB of requests, whose heads named one table entry 16 times, took an edge with a budget of 64 MiB past 1.5 GB.

**Cause.** h2 read any number of heads before a request's task ran and asked for room. The charge then counted fields, and not their bytes.

**Fix.** The reader pauses after each head, and the connection admits or refuses that request at once. Heads are charged three times their bytes.
Trailers had the same fault, and large ones now need room too. A turn is bounded in bytes as well as in frames. The case grows by 26 MiB, and by 13
with `--plain`.

**Cost.** Requests with large heads get 503 sooner. h2 is polled once more for each request, which was not measured.

**Test.** `memory::heads_that_expand_from_the_table_stay_within_the_budget`, which grew by 464 MiB before, and its twin for trailers.
