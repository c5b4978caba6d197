# Resolving backends' names

0.4.0 left the search list and the choice of servers to hickory. Eight bugs (F1034 to F1041) were ways in which that differed from the C library, and three sent payments to another service.

| Option | Result |
| --- | --- |
| `getaddrinfo`, with hickory only for SRV and `resolvers` | It was the plan, and was built (1069365f). All eight cases passed. A new test then showed three faults that 0.4.0 did not have (F1100), one of which sent 75 of 80 payments astray. It also tells no TTL, so every name was asked for each second, and SRV names lost their search domains. |
| The same, refusing a new canonical name while the old one fails | It was part of that build. It cannot guard a first look-up or an alias. |
| `getaddrinfo` once for each family | Not built. Each call walks the search list alone, which is F1035. |
| One hickory resolver with `UserProvidedOrder` | By its source it stops at REFUSED, has one deadline for all servers, and ignores `try_tcp_on_error`. |
| hickory for single questions, about full names, to one server | Chosen. |

The wrong guess was that the C library is right. It is right about what a name means, and not about failures: it turns "not known" into "no such name", and goes on to a stranger.

So one rule remains: **the search goes on only from a name that is known to have no records.** SRV, `resolvers` and plain names share it, so there is one resolver and not two.
The order of the search is resolv.conf(5)'s. `names::a_name_means_what_it_does_to_the_c_library` compares it with `getaddrinfo` on 150 seeded settings and zones.

## Cost

- As in 0.4.0, `nsswitch.conf` is not read, so names come only from the hosts file and DNS.
- A search domain that always fails hides the later ones.
- A first server that is silent holds each round up for 4 s.

## Asking the servers ourselves

Four more machines had a name that the C library found and the edge did not: a server that takes 2.5 s, one that refuses EDNS, a lame first server, and one at a link-local address. The resolver library could take a longer timeout and leave EDNS out. But it hid a reply's flags, and dropped an address's interface. So the edge now sends the questions itself, in about 100 lines, and still uses the library's parser.

It asks without EDNS first, as the C library does, which also suits a server that drops such questions in silence. After a cut answer it tries TCP and EDNS together. An empty answer with neither the AA nor the RA flag is passed over, as in the C library. It still counts if every server gives one, since simple servers never set those flags.

The remaining gap was every source beside DNS, such as mDNS or LDAP. `getaddrinfo` is now asked when DNS has denied all of a name's meanings, and `nsswitch.conf` names another source. It cannot then stray into a stranger's search domain, which was the reason to avoid it.
