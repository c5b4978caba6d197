# F1040: An odd search domain made the edge drop its name servers

The outside test of other proxies' reported faults found it. With a search domain that began with a dot, every payment got 503.

**Cause.** Any error in reading resolv.conf silently made the edge ask 127.0.0.1.

**Fix.** Only what cannot be read is skipped. The local server is asked only if the file names none, as resolv.conf(5) says. [The design](../resolving-names.md) says why the C library is not called.

**Cost.** None.

**Test.** The edge's `names::odd_lines_in_resolv_conf_take_no_server_away`, which failed before.
