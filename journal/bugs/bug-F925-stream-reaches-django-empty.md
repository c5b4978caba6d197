# F925: a declared stream with no length reached Django empty, and got 200

The journal suspected it, and an outside test showed it. 20,000 bytes were answered with "saved 0 bytes".

**Cause.** It went in chunks, which Django takes for no body.

**Fix.** Such a body is taken whole and given a length, unless the pool states `reads_chunks`. See [framing](../framing.md).

**Test.** `framing::a_stream_gets_a_length_unless_its_pool_reads_chunks` and `framing::a_stream_that_waits_for_its_answer_in_vain_is_told_what_its_pool_must_state`.

**Cost.** Live uploads to HTTP/1.1 backends need that setting.
