# F1132: a GET that was overridden to PUT left the old body cached

The second outside test of the edge found it.

**Cause.** Only the method itself decided whether a request is a write.

**Fix.** `Head::is_read` also looks at the overrides. It decides what removes from the cache, outlasts its client and shares a connection with writes.

**Test.** `cache_changes::a_read_that_a_header_turns_into_a_write_removes_its_url`.

**Cost.** Such a GET removes its URL even if the backend ignores the header.
