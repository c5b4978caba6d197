# F3149: While Larkwire was off, an older latest value overwrote a newer one

The outside test of recorded limits showed it. The backend was slow with the first of two positions, and stored it last.

**Cause.** In the mode `OFF`, OkHttp sent a latest value as a plain write, with no turn and no number. Three places each had their own list of what may be left to OkHttp.

**Fix.** A latest value goes through Larkwire over TCP, as a payment does, so its order is kept in one place. The three lists are one, `Marks.demand`.

**Cost.** While Larkwire is off, a latest value still needs an edge.

**Test.** `ModesTest.kt`: "latest values keep rising numbers across every switch".
