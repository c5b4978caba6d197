# F1022: a source that swallows its failure ends its upload as whole

The outside test of the bindings found it. The backend took 300,000 of 1,048,576 bytes as whole, from a generator and from `urlopen`. **It is fixed only in part.**

**Cause.** Such a source ends as a whole one does.

**Fix.** An `http.client.HTTPResponse` knows what it lacks, so `write_all` now fails for it. For any other source there is no fix: one that swallows a failure after some pieces gives the same answers to the same calls as a whole one of those pieces. Refusing every source with no length would end uploads of recordings and streams. A stated length does show it.

**Proof.** Take two runs of one program, which uploads a generator with no length.

| | The generator | What Larkwire sees | The right end |
| --- | --- | --- | --- |
| A | yields a whole recording of 300,000 bytes, and returns | those bytes, then `StopIteration` | finish the upload |
| B | yields the same bytes of a longer one, catches an `OSError`, and returns | those bytes, then `StopIteration` | reset it |

The failure is raised and caught inside the app's code, and passes no frame of Larkwire's. A finished generator has no frame left to inspect, and a flow or a `writeTo` that returns leaves nothing either.
So any rule ends both alike. Even a hook that saw each caught exception could not decide, since A may catch one and recover.
Refusing both ends every upload whose length is unknown at its start, such as a recording or a body that an interceptor zips. Nor would that save B: an app that must state a length gathers the
pieces first, and states that of the short body.

**Could a source have to state its end?** That was weighed by reading, and not built. It helps only where the code that catches the failure also skips the statement.
Files, `InputStream`s and other libraries' generators, flows and `RequestBody`s cannot make it, so the app would wrap each in "all of its pieces, then the end".
That wrapper sees a source that swallowed a failure after n bytes just as it sees a whole one of n bytes, and states the end of both. `write` and `finish` are already such an interface.
Closing OkHttp's sink is no statement either, since `use` closes it on a failure too. Only a fact from outside the source, such as a length, tells the two apart.

**Test.** test_sources.py, `test_a_download_that_is_cut_is_not_uploaded_as_whole`. What is left is a limit, and `test_limit_a_swallowed_failure_with_no_length_ends_as_a_whole_source_does` makes both runs.

**Cost.** None.
