# F1500: A request that accepted an event stream was no stream

The outside check of the clients' record found it. On a cached route a subscriber got the URL's stored snapshot, or waited 5 s for another subscriber's fetch. A POST whose events were closed ran on. **It is narrowed.**

**Cause.** The cache asked only whether the request's body is passed on as it comes, which `accept` does not decide.

**Fix.** It asks `Head::is_open_ended`, as the pools do.

**What is left.** The POST still runs on, like F1212's. Some clients list event streams in the `accept` of every POST. Taking those for declared streams would pass on parts of their bodies, and cut the write when its client leaves.

**Test.** The `accept` row among the requests that bypass the store, in the edge's `cache` tests. The POST has the case `record/closed_post_that_accepts_events_runs_on.py`.

**Cost.** Every GET that lists `text/event-stream` reaches a backend.
