# F142: Waiting trailers were held past `decoder_memory_bound`

The core tester found it. A peer sent 150 requests whose 30 KB trailers lacked their last byte, and the edge's decoder held all 4.5 MB.

**Cause.** Only a server's heads were limited. Any other block was bounded by the receive window, which an edge widens to 8 MiB.

**Fix.** At either end, a block that waits fails its request with `H3_EXCESSIVE_LOAD` once all such blocks pass what the bound allows for
them. That is 192 KiB at an edge. The limit on heads was not reused: heads alone can fill it, and would then fail a request that has run.
A client's default bound is above its widest window, so nothing changes there.

**Cost.** An honest peer with over 192 KiB of blocks waiting loses the request whose trailers come next, as unknown. The simulator's workloads have no trailers.

**Test.** `hoarding::waiting_trailers_keep_to_the_decoders_bound_however_far_the_window_grows`, for partial and for blocked ones.
