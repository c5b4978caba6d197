# A directory of edges

## The problem

An app that listed 400 edges started at a random one and compared 16 at a time. No phone started in its own city, and 11 of 20 were there after two minutes. The list needed an app release for each change.

Times and bytes here are from `crates/lab/tests/client/directory.rs`: the real client in virtual time, 400 phones on `city`, 400 edges in 40 cities 15 ms apart, one run each. Loads are from `navigator/tests/fleet.rs`, which is seeded.

## Choices

None of the alternatives in this table was built.

| Choice | Instead of | Why |
| --- | --- | --- |
| The phone measures | A table of address blocks at the edge | It needs no data, and a carrier's gateway may be far from its riders |
| A random sample of each city, at even steps through its zones | The whole list | 1.1 kB for 40 cities of any size. One edge from each zone would swamp a zone that has only one |
| Learned edges are further addresses of the app's name | Names in the answer | A listed name has a valid certificate for itself. And 40 lookups cost more than the probes |
| A setting announces it | Asking every server | An edge of 0.3.0 or a stranger's server is never asked. The price is that TCP learns nothing, but it could not probe either |
| Binary, with hashed names | Deflated text | As short, with no compressor at the edge and no bomb at the phone |
| One allowance for all unproven addresses | A cap for each | A hostile directory can change its addresses at every question |

## Finding the city

The first version was in time (p95 2.15 s), but dear. These are bytes in the first 15 s, less the first handshake. About 3 kB of them are the first link's tickets and settings, which a launch has anyway.

| Change, each on top of the last | p50 | p95 |
| --- | --- | --- |
| The question is no longer urgent. A trace had shown each answer sent three times, for 5 kB more | 22.5 | 36.0 |
| A second question brings only the new city, a shorter format, fewer probes, and a slower timetable for the hello of a move (not measured apart) | 19.6 | 31.7 |
| The question does not count as an open request. One lost packet had made it dial a standby | 19.7 | 24.6 |
| The same run, counted only until the phone is in its city | 14.6 | 18.7 |

So the aim of 20 kB holds for the search, and not for a whole launch. The handshake with a far seed takes 14 kB by itself, since its hello leaves up to eight times. Probes of 31 bytes would save about 2 kB, but edges of 0.3.0 ignore them.

Sending a round's probes 2 ms apart took `rural` from 92% in time to 98%, and cost `city` 0.2 to 0.35 s. The question lost its urgency in the same step. On a weak uplink the last probe of a burst had looked 70 ms farther than the first.

Each probed edge takes a socket, since an app's own `Network` may tie a socket to its peer. A launch holds up to 64 for two seconds. That is little for a phone, but a rig that launches 700 at once can run out of ports.

## Sharing a fault

Loads are a second old, and a fault moves everybody within that second. So phones cannot follow the load: each fills the cities in its mind, and its lot says where in the line it stands. The fullest edge, in percent, where cities were at 65 and the fullest edge at about 75:

| Version, each on top of the last | Lost zone | Lost city | Draining zone |
| --- | --- | --- | --- |
| The first | 110 | 103 | 114 |
| Only the latest loads count, and a phone returns with a chance that follows the room | 87 | 101 | not run |
| Single edges' stale loads are ignored too, which had moved 2% of all phones a minute | 88 | 105 | 119 |
| Whoever leaves goes where it would if the whole city had to, and a drain makes a phone ask the siblings | 89 | 84 | 94 |

We had guessed that a phone could reckon for a lost zone first, and again for a lost city. But the first reckoning sends half of all phones to the nearest city, which answers, so they never make the second.

In a release, phones that went to a sibling at each GOAWAY would pile up at the edges that were released first. A phone now probes the edge that sent it away, and stays if that answers as open.

## What is left

- A read at a lost city takes 0.76 s, and 0.98 at p99, since the first hello goes to a sibling. A second hello to the next city would save about 0.25 s, for about 9 kB at each false suspicion. We did not build it.
- Among 400 cities, 37% of phones were in time (p95 9.3 s), for 85 kB. Far regions have since been left out of the probing, which we have not measured.
- The reckoning takes edges to be of one size, and knows of no fault in a city other than its own. Phones then leave a city that is over 90% only at their surveys.
