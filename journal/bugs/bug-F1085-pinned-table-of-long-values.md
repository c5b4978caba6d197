# F1085: Standard blocks miss the tenth in a flood of long values (open)

The median fell from 40% of raw to 19%, and the table no longer stops. [qpack-floods.md](../qpack-floods.md) has the cause, the floor and the attempts.

**Test.** Expected to fail: `pinned_table::standard_blocks_meet_the_tenth_on_a_flood_wherever_compact_ones_do`. `a_flood_of_long_values_never_stops_a_fixed_table` holds what was gained.
