# F1039: One Latin-1 letter voided the hosts file

The outside test of other proxies' reported faults found it. All payments went to the address in DNS, which the file overrode.

**Cause.** Any error in reading the file was taken for an empty file.

**Fix.** The file is decoded lossily, and an error in reading it keeps the last answer. [The design](../resolving-names.md) says why the C library is not called.

**Cost.** None.

**Test.** The edge's `names::the_hosts_file_comes_first_whatever_its_comments_are_written_in`, which failed before.
