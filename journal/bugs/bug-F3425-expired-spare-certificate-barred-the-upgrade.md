# An expired spare certificate barred the take-over from 0.6.0

The outside test of the fixes of operations found it. `--reload` with the same files exited with 1.

**Cause.** 0.6.0 does not name its lapsed chains, and the new edge took that for "none has lapsed".

**Fix.** An offer says whether it names them. If it does not, the take-over checks no dates, as a start checks none.

**Cost.** A take-over from 0.6.0 accepts a newly added chain that has expired, as 0.6.0 did. `--check` knows no running edge, so it still fails for any expired chain.

**Test.** The case `expired_spare_certificate_bars_the_upgrade.py`, since it takes the program of 0.6.0.
