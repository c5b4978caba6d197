# F1039: One Latin-1 letter voided the hosts file

The outside test of other proxies' reported faults found it. All payments went to the address in DNS, which the file overrode.

**Cause.** Any error in reading the file was taken for an empty file.

**Fix.** [The system resolves the name](../system-resolver.md). For SRV targets and `resolvers` the file is decoded lossily, and an error keeps the last answer.

**Cost.** None.

**Test.** The edge's `names::the_hosts_file_comes_first_whatever_its_comments_are_written_in`, which failed before.
