# Python's `write_all` sent a truncated file as whole

The check of recorded limits found it, with the manual's example. The backend took 300,000 of 1,048,576 bytes.

**Cause.** The body ended wherever its source did.

**Fix.** `write_all` compares a regular file's size and time before and after, and cancels the request if they differ. It cannot
state the length, since the head has left before it is called.

**Cost.** A file that grows during its upload now fails, as it does with `body_file`.

**Test.** `test_a_file_that_is_truncated_meanwhile_is_not_sent_as_whole`.
