# F3157: The mode `OFF` held other companies' hosts to the app's roots

The outside test of the bindings showed it, with an interceptor that names no hosts and a private `rootPem`. Every request to another host failed.

**Cause.** The mode was looked at before the edge's certificate, so every https host counted as Larkwire's.

**Fix.** Such an interceptor asks an edge about a host in this mode too. It remembers the answers, since the mode may be off because no edge answers. A host of which no edge has spoken still counts as Larkwire's, so that nobody can lift the roots by silencing the edges.

**Cost.** While no edge answers, such an interceptor's request can wait 2 s to learn that. One from `install` asks nothing.

**Test.** `ModesTest.kt`: "when off, only the hosts that the edges serve are held to the app's roots".
