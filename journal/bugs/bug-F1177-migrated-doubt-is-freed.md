# F1177: A migrated doubt whose key had parameters was freed though it ran

The outside test of upgrades and operators' commands found it. The retry was charged again.

**Cause.** 0.2.0 and 0.3.0 stored only the bare key, so it looked like one that no query can miss.

**Fix.** [Only the backend's dated record of a failure frees a key](../freeing-by-record.md). The key's spelling no longer counts.

**Test.** `freeing::a_search_that_found_nothing_frees_no_key_of_any_form`, whose first form is such a bare key.

**Cost.** As for F1176.
