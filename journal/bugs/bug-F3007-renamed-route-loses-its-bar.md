# F3007: A renamed route lost its bar

The outside test of recorded faults found it. A barred route was given a `host`, and the same handler charged twice.

**Cause.** Safety rested on a bar that went by the route's name.

**Fix.** A proof hashes the route's name too, so a renamed route starts with none.

**Test.** `voids::a_renamed_route_leaves_its_proofs_behind_with_its_bar`.

**Cost.** A sound route that is renamed needs one success again.
