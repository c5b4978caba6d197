# F1040: An odd search domain made the edge drop its name servers

The outside test of other proxies' reported faults found it. With a search domain that began with a dot, every payment got 503.

**Cause.** Any error in reading resolv.conf silently made the edge ask 127.0.0.1.

**Fix.** [The system resolves the name](../system-resolver.md). For SRV only the `nameserver` lines are used, and a file with none is an error.

**Cost.** SRV on a machine with no `nameserver` line needs `resolvers`.

**Test.** The edge's `names::odd_lines_in_resolv_conf_take_no_server_away`, which failed before.
