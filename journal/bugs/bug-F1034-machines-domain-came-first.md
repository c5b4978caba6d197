# F1034: A short name got the machine's domain before the search list

The outside test of other proxies' reported faults found it. On `edge1.corp.test` with `search prod.corp.test`, `http://api` sent 30 of 30 payments to `api.corp.test`.

**Cause.** hickory tries the host name's domain first, even beside a search list. The C library does not.

**Fix.** The host name's domain is used only if resolv.conf has no `search` or `domain`. [The design](../resolving-names.md) says why the C library is not called.

**Cost.** None.

**Test.** The edge's `names::a_short_name_goes_by_the_search_list_and_not_the_machines_domain`, which failed before.
