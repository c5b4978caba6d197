# F2205: over HTTP/2, an upload that the client gave up ended as `Reset`

The simulation found it in seed 44, whose only faults are reloads and take-overs.

**The wrong guess.** The bug was listed as a source that fails. A test showed that such an upload already ends as `Body`.

**Cause.** The upload had stalled for its `body_stall`. The client reset the stream itself, and reported what h2 said of that reset. HTTP/3 gives `Timeout`. A request that may be repeated was even sent again, as after a server's reset.

**Fix.** Whenever the client gives an upload up, it notes why before it resets the stream.

**Test.** `an_upload_that_the_client_gives_up_ends_with_the_reason_on_every_wire`, which failed with `Reset`.
