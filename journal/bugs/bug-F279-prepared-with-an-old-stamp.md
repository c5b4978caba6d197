# F279: A prepared payment could be too old from the start

The second clients tester found it. On a connection older than `key_retention`, the manual's sample stored a handle that got
`too_old` for ever.

**Cause.** That of [F190](bug-F190-prepared-with-an-old-identity.md): the old stamp was handed out, and renewed only afterwards.

**Fix.** The same.

**Cost.** The same.

**Test.** The same.
