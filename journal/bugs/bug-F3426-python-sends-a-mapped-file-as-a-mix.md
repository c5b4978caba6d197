# Python's `write_all` sent a mapped file as a mix of two versions

The outside test of the fixes of writes found it. It is F3082 by another input.

**Cause.** `write_all` compared only the file's size and time, and a write to a mapped page that is already dirty moves neither.

**Fix.** It hashes the file before and after the upload, and fails before the body's end if the two differ. It hashes the file and not the pieces,
since an app's subclass may change or limit what it reads.

**Cost.** A plain file is read three times. A change that is undone byte for byte before the end is not seen, nor one under a wrapper such as `GzipFile`.

**Test.** `test_a_file_that_changes_through_a_mapping_is_not_sent_as_a_mix`.
