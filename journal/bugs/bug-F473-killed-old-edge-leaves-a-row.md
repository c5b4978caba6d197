# F473: What a killed edge of 0.2.0 left is taken over

The tester of the payments' fixes found it beside [F423](bug-F423-leftover-outranks-the-keys-own-row.md). An edge of 0.2.0 was killed while it gave 403 to retries in quotes with a fresh token. With `backend_deduplicates`,
this release forwarded the next ones, and 24 confirmed payments were charged 48 times. A fleet of 0.2.0 alone does the same. **It is open, and no fix was tried.**

**Cause.** F423's fix sets aside only rows that this release wrote, so the leftover of 0.2.0 still outranks the key's own row.

**Not tried.** Setting aside the rows of 0.2.0 too, since it also claims the bare key.

**Test.** The case `operator/killed-old-edge-leaves-a-row-that-pays-again.py`.
