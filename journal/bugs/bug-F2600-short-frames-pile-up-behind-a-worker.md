# F2600: a backend's short frames piled up while the worker had yielded

CI found it, when `no_connection_makes_the_edge_hold_more_than_its_limit` measured 2.35 MB against 2 MiB. It was never released.

**Cause.** h2 keeps each DATA frame in a slot of its own until the stream gathers it, which begins when its request takes the head. Requests now run within the worker's turn. A busy worker yields until the runtime has polled its sockets, but the backend's connection woke itself at once, and so could take dozens of turns meanwhile.

**Wrong guesses.** The last scene's edge was not still freeing memory, and a starved worker alone did not show it.

**Fix.** The connection yields as the worker does.

**Test.** It is unchanged. Sixty copies of that one scene ran at once, on too few cores. Before, 5 of 720 runs were over the limit, with up to 2.35 MB. After, none of 1,440 did, and the most was 1.76 MB.
