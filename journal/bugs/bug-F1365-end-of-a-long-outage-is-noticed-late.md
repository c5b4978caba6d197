# F1365: the end of a long outage is noticed late

`rough_trips` found it, by failing once at seed 23. With [chance seeded](../repeatable-tests.md), that trip failed in 14 of 3,000 plays, and 21 of 12,000 other trips failed, nearly all for this cause.

**How it showed.** A read waited 6 s or more, and over 14 s in that trip, after a way to an edge had opened.

**Cause.** Once a search was 80 s old, it probed every 6 s, like its pings and dials. Each lost probe or echo cost 6 s more. In that trip the app was suspended for 73 of the 80 s.

**Fix.** Probes never get rarer than one round a second. Pings, dials and lookups slow down as before. Hurrying only after a new request was weighed and not built: a map asks all the time, so a fleet would send as much.

**Test.** `tunnels::the_end_of_an_outage_of_minutes_is_noticed_soon`. Its read, of which the answer takes 1 s, took up to 6.8 s and takes up to 2.6.

**Cost.** After 80 s, a phone with a silent connection sends about 165 bytes a second, and sent about 55.

**Left.** Where no probe is answered, as with a stock server or with UDP blocked, only dials show the end, about every 6 s. And once the connection has ended after five minutes, that test's phone sends 2 to 2.8 kB a second, before and after this fix. We guess that those are the hellos that its dials repeat.
