# An idle connection stayed charged for its last burst

The edge's memory test found it. In 2 of 32 runs on a busy machine, `larkwire_memory_lent_bytes` never returned to 0 after a response of 1 MiB.

**Cause.** A lost packet stays on record as a suspect, since it may only have been overtaken, and so do all packets after it. Only the
acknowledgement of a clearly later packet settles it. If a burst ends soon after its losses, none comes. A rest kept that record, and the
server did not look at a connection's memory after a rest either.

**Fix.** A rest, after 5 s of silence, takes the suspects of an idle path for lost. The server then settles the connection's account.

**Cost.** None that a peer can see. The congestion controller hears of those losses at the rest, and not at the next acknowledgement.

**Test.** `a_rest_frees_the_record_of_a_burst_that_ended_with_losses`, and `no_connection_makes_the_edge_hold_more_than_its_limit` under load.
