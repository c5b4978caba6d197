# R31: A link's first long stall fails its requests

It is entry 31 of [the recorded bugs](../recorded-bugs.md), from [failure-detector](../failure-detector.md). A stall of over 10 s fails open requests although their edge lives.

**Cause.** A stall cannot be told from a dead edge until something answers, and the silence limit grows only once a link has stalled.

**No fix was tried.** A longer first limit would only move the bound, and delay every report of a dead edge. Each request ends with a true outcome.

**Test.** The case `leads/long_stall_fails_a_request.py`, expected to fail.

**Later.** Requests wait through a silence until their deadlines: see [the navigator](../navigator.md#offline). `tunnels::every_kind_of_request_outlasts_a_tunnel_and_runs_once` holds it shut.
