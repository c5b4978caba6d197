# F267: copies of a redirected payment got 422

The third core tester and the second operator tester found it. Two copies followed a named 307 at two edges. Up to 51 of 400
payments got `mismatch`, and some went on getting it after they had run. No release has it.

**Cause.** A request that followed a redirect had two rows, its hop's and the key's trail, which were read apart. A copy that saw
the hop empty and the trail held took the hop to have expired, and went past it.

**Fix.** Hops and the trail are gone. A payment is always at its key's own address. A redirect is a note beside it, which is
committed before the key is freed ([F41](bug-F41-redirect-to-another-scope.md)). Two rules keep copies in step:

- On a route that names a redirect, a claim reads the notes after the key's rows, in a commit of its own. Whoever gets the key
  therefore sees every note of an earlier holder.
- A late copy of the first request holds the key until it has seen its note. So on such a route a running claim makes another
  request wait, and only a settled key or a doubt is a mismatch.

Reading the hop again would have mended this race, but not F280, F283, F284 or F285, which came of the same rows.

**Cost.** One more commit for each claim on such a route. It was not measured. Records that unreleased builds wrote no longer open.

**Test.** `redirects::copies_that_follow_redirects_at_once_all_get_the_receipt`. Both testers' scripts pass, the operator's on
PostgreSQL too.
