# F171: `x.real.ip` reached PHP as a proxy's header

The trust tester found it. A phone's value arrived in `HTTP_X_REAL_IP`.

**Cause.** Only underscores were read as hyphens.

**Fix.** Every sign in a name is.

**Cost.** None known.

**Test.** `strangers::no_spelling_of_a_proxys_field_reaches_the_backend`.
