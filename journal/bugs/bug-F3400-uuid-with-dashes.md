# F3400: an import missed UUIDs to which a column had added dashes

**Found by** the outside test of the restores' fixes.

**How it showed.** A client sent 32 digits, or a UUID in braces. PostgreSQL's `uuid` column exported the dashed form, and the retry ran again after the recovery.

**Cause.** The import restored only the letter case. Another client's key satisfied the check of the overlap.

**Fix.** A key that is a UUID is stored with dashes, without them and in braces, each in both letter cases.

**Cost.** Six addresses for each UUID, where there were two. Rarer forms, such as `urn:uuid:`, are not restored.

**Test.** `a_uuid_stays_used_with_dashes_without_them_and_in_braces` in `crates/cli/tests/it/import.rs`.
