# F139: A token that was in every request never got into the table

The core tester found it. An app that polled five feeds and then logged in sent 40% of its raw headers for the life of the
connection, and one with a token of 3,400 bytes sent 68%.

**Cause.** A newcomer counted for a twentieth of its worth however often it had come. Entries that the current list used could
never be displaced. The table grew only in a flood.

**Fix.** A value that has come eight times after an insert could have been acknowledged has a *claim*, and so have a pattern that six
literals needed and a name that has been around for 16 lists. A name's claim includes its value's. A claim is weighed against the sum of
what it would displace. If that is worth anything, the table first grows by the bytes that are lacking, as far as the peer allows.
Pinned entries rest until they can go, names and templates too. The wire format is unchanged.

The first version left 12 of 120 generated apps at 15 to 71%. We took the cause to be resting values that were inserted again
and took the room that the claim waited for. Refusing lesser inserts while a claim waits mended all twelve.

| 60 generated apps each, at 5% loss | Worst median before | After |
| --- | --- | --- |
| Feeds fill 4 KiB, then a token | 50.9% | 3.5% |
| Up to 12 feeds and a token of up to 6,000 bytes, with 16 KiB allowed | 72.2% | 1.1% |
| A token of 3,200 bytes or more, in 4 KiB | 69.2% | 4.4% |

Standard blocks have a policy of their own, which was not changed. What the best RFC 9204 encoder could do on the six apps was not computed.

**Cost.** Both ends hold a larger table for apps that need it, up to the 16 KiB that the edge offers. In the simulator (100 phones for 60 s, two
seeds) the median header of rush hour is 33 bytes before and after, and over the six recorded links waits are within 0.4%.
The floods' medians are the same too, and `flood` sends 1.1% more bytes up. The encoder's processor time was not measured.

**Tests.** The first three of `apps`, in the QPACK crate. Each app's token is also renewed and grows.
