# F928: a write left the old body if it spelled its URL in another way

The outside test of the edge found it. After a PUT to `localhost:443`, `localhost` gave the old body.

**Cause.** A write removed only the exact text of its URL.

**Fix.** It removes all that is stored under its [folded name](../cache-changes.md).

**Test.** `cache_changes::a_write_removes_every_spelling_of_its_url`.

**Cost.** Each entry is charged 160 more bytes, and its key twice.
