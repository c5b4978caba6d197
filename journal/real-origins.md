# Caching origins that were not made for it

## The problem

Nothing was cached if a URL had a user's `access_token`, if the origin said `max-age` with no `public`, or if the client
said `no-cache`. A tile server's stock configuration does the first two, and some map libraries do the third.

## The terms are in the key

Each setting lets a response be stored that the defaults would refuse. Three things could then go wrong: a reload withdraws
the statement, a request with credentials finds the anonymous answer, or a new edge with other settings takes the snapshot.

| Design | Result |
| --- | --- |
| Mark the entry, and check the mark at each hit | A request with credentials replaces the anonymous entry with its own "unshared" mark, and the two kinds evict each other |
| Empty the cache at a reload | Covers one case of the three |
| **Spell the terms at the end of the key** | Covers all three with no rule. A public response is stored twice on a route with both kinds of caller |

The text is empty for a route with none of the settings, so 0.5.0's snapshots keep their keys.

## What counts as credentials

The first version took a header for a credential if its name sounded like one. Within minutes the tester had `x-rider-id`,
`x-device-id` and `dpop` served across callers (F2767). That was a guess that permits. Now a request is anonymous only if
every header is known to name nobody, or the route lists it in `ignored_headers`.

## Three limits that were added on purpose

- A default lifetime is for successes only. An origin that answers a bad token with 404 or 302 would otherwise let one caller
  hide a tile from all for an hour.
- A value with `;` is not ignored, since some backends part the query there.
- A response that repeats an ignored value is not stored, because map styles put the caller's token into their tiles' URLs.
  The tester found the decoded spelling missing (F2768). A body that the origin has compressed is not searched.
