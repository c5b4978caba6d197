# F1680: Many certificates stalled a start, a reload and `--check`

The outside test of the edge's last fixes found it. With 100 chains a development build took 30 s, where 0.4.0 takes 0.02. No release had it.

**Cause.** After each pair was loaded, the search for damage ran on all chains so far, and held each certificate against every other. It also read the system's roots again.

**Fix.** Each chain is checked once, against its own certificates and the roots, which are read once.

**Test.** `edge::check_of_two_hundred_chains_takes_seconds_and_finds_damage_in_the_last`. Without the fix it passed its limit of 60 s.

**Cost.** A signature whose issuer is only in another pair's file is no longer checked.
