# Purges, reloads and late writes in the cache

The outside test of the cache found it right under kills and pauses, and wrong in twelve ways when settings changed, the cache was large or a request was odd. Most had one of four causes.

## A purge was a removal

A purge held only for the entries that it had reached, at about 3 µs each: 3.7 to 4.6 s for 1.3 million.

| Option | Why not |
| --- | --- |
| Remove faster, on several threads | It moves the size at which the 3 s break |
| Serve no hit while a purge runs | A purge of one host sends every host's tiles to the origin |
| Test each pending scope at the look-up | A list can bring 900,000 at once |
| **Look up the name's prefixes in a set of the pending scopes' hashes** | Chosen |

Each slot has a number from the same count as the purges, so a sweep spares what was stored after it began. With no purge pending, a hit pays one atomic load. The hashes of a name's prefixes are made in one pass, and only up to the longest purged prefix. The record of changes uses the same hashes, which ended its quadratic time and its blindness to hosts.

The index is now ordered by host first. A purge of all hosts seeks once for each host, which costs only the sweep.

## A fetch either stored for good, or not at all

While a write's response was open, or an old edge could still write, no fetch had the right to store, and so none could be shared. After a 202 or a 504 the opposite held: the first read stored the old body for its whole lifetime.

Both now store a *provisional* entry, which serves only the requests that had come before its fetch began. That is as fresh as each one's own fetch would have been. Those who come during a fetch wait for it, and then share the next. Sharing the running fetch would save that wait, but gives the old body to a read that began after the write took effect. An edge that has yielded is the same case, so its flag went.

After a late write the next fetch is conditional. While writes run it is not, because two writes in one second can leave one `last-modified`, or one of nginx's tags.

**How long.** No finite time covers every late write, and an endless one lets a stranger take tiles out for good ([F933](bugs/bug-F933-write-outlives-its-504.md)). An hour was chosen, without a measurement of real queues. The latest names are known one by one, and earlier ones by 2^18 shared buckets, so the table never forgets. Buckets alone were tried first, and cost other tiles their hits (F3366). An heir gets the buckets as 32 KiB of bits.

**Cancelled streams.** Any stranger can cancel a stream before the origin refuses it. Counting that would bring [F1164](bugs/bug-F1164-cancelled-stream-bars-a-url.md) back on every tile server. So it counts only on a route whose origin has accepted a write, and for a minute. What remains: a route's very first write, if it is a stream, is cancelled and still takes effect.

## A write was named by the settings of its start

An entry stored under one list of ignored parameters was out of reach under another. Removing every query of a path would need no settings, but one POST to a map service would then empty its cache. Now a write finds its names as it ends, under each cached route that covers it, and a route is purged whenever its prefix or list is new. So a write that no cached route covers touches nothing, and the record of changes no longer needs to know the routes.

## A pool's name stood for its origin

Putting the backends into the key would empty the cache at every deployment. The key has what the pool *sends*, which is `host` and `server_name`. A loan also needs one present backend in common, which a rollout keeps and a staging origin does not.

## Not done

Marks of private responses do not expire: the next response that may be stored replaces one. The cache's model and the simulation do not yet change these settings at random.
