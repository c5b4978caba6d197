# Admission

**Problem.** A route's three demands were checked in three places: the key while routing, the rate limit after that, and a read's token inside the cache. Each had its own idea of what a request may mean,
and four bugs (F920 to F923) were differences between them.

**Design.** A route's demands are a `Gate`. Routing collects the gates of every route that a request may mean, and `admission::admit` runs them all before there is a job.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Two routes both have `user` | The token must pass both. | Refusing the path, since `/api/staff.json` is plain use. |
| Which other hosts count | Those that the request's route also matches, if their routes share its pool. | Only for a host that no route names: one that is named for `/img` alone would still shed the rules of `/pay`. Refusing such settings at the start: a wide route beside a strict host is the usual set-up. |
| What another host's route adds | Only its gate. | All restrictions, as for a lookalike path: an uncached `/` of one host would turn off the cache of all others, and its `user` would rename their keys. |
| Which methods need a read's token | GET, HEAD and QUERY, in any case or by an overriding header. | All methods: preflights and logins have no token. |

**Limits.** A backend that answers a POST as it does a GET must check that caller itself. The edge does not read a `_method` parameter. Two pools that list the same backends count as unrelated,
which is how an operator says that the backends tell hosts apart.
