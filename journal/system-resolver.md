# The system resolves backends' names

0.4.0 resolved names itself, to learn their TTLs. Eight bugs (F1034 to F1041) were ways in which it differed from the C library, and three sent payments to another service.

| Option | Verdict |
| --- | --- |
| Eight narrow fixes | They leave a second reading of resolv.conf, whose next difference nobody has found yet. |
| `getaddrinfo` through the standard library | It cannot tell "no such name" from "try again". The first must empty a pool, and the second must not. |
| `getaddrinfo` through `dns-lookup` | Chosen. |
| One hickory resolver with `UserProvidedOrder`, for SRV and `resolvers` | By its source it stops at REFUSED, has one deadline for all servers, and ignores `try_tcp_on_error`. So there is one resolver for each server and protocol. |

The plan was to delete the reading of the hosts file. It stays for `resolvers` and SRV targets, since the manual promises that the file comes first.

## What the C library gets wrong

After a SERVFAIL it goes on to the next search domain. 0.4.0 kept the full name that had answered, so a running pool was safe from that, and plain `getaddrinfo` would have lost this.
So when the canonical name changes, the earlier one is asked for with a final dot, and its failure keeps the last answer.
That cannot be done for a first look-up. Nor is it done for an alias, whose old target's zone may be just what the operator is leaving. Those two are F1100.

## Cost

- The system tells no TTL, so each name is asked for once a second, where 0.4.0 waited up to 30 s.
- A server that drops questions for AAAA costs the C library's timeouts, where 0.4.0 waited half a second.
- An SRV name gets no search domain.
