# F2545: a file that changed under its old time was sent as half of each version

The outside test of uploads found it, before any release had the feature.

**Cause.** A reading noticed a change by the file's length and its time of modification, and a second reading by the hash of each piece. A program that writes in place and then sets the time back passed the first reading.

**Fix.** Before a body's end, the file's ctime is compared too, which nothing can set back. A rename or a removal also moves it, so the whole file is then read again and compared with the hashes.

**Test.** `a_file_that_changes_never_arrives_whole`, in `crates/lab/tests/client/transfers.rs`. It failed with a success.
