# F3483: a retired link's search dialled QUIC after the app had turned UDP off

Seed 736 of the simulation found it. It came with the search that a silent retired link now starts, and was never released.

**Cause.** Turning UDP off ended the searches of the lanes, and not those of retired links.

**Fix.** It ends those too. A link that stays silent starts a new one, over TCP.

**Cost.** None.

**Test.** Seed 736.
