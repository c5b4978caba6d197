# A type for a path's state

**Problem.** `Quic` had 37 fields, and a path's share of them was spread among the rest: packet numbers in `space`, five of the
timers in `Timers`, the estimate of the radio's loss inside `Repair`, and the round trip, controller, MTU and ECN as single
fields. A second path would have needed each of them twice, and nothing said which they were.

**Options.**

| Option | Verdict |
| --- | --- |
| One struct of fields, with all logic left on `Quic` | Each rule would take the path's index. Rejected on paper |
| A `Path` that owns its state and the rules that read only that | Built |
| A new `Path` at each change of address, as quinn does | RFC 9000 keeps packet numbers across a migration, and a multipath path does too. So a `Path` has a `Route`, which is what changes |

`Path` now owns the two halves of its packet number space, the peer's IDs, the probe timers, the round trip, the controller, the
radio's loss, the MTU and ECN. Stall detection, probe timeouts, when to acknowledge and the record of a sent packet are its methods.
`Repair` is the connection's, since a copy may take another path than its original, and it is handed a path's `Conditions`.

**Left on the connection,** to be moved when there is a second path: our own connection IDs, which the endpoint routes by, and
the state of a migration. The help for third-party clients stays, since those have one path.

**Check.** `larkwire sim --phones 30 --seconds 30 --json` printed the same bytes as 976cd9b in ten settings: the four named links,
`--standard`, `--cold`, an outage with no priority, both floods and two recordings. Its cost in CPU was not measured.
