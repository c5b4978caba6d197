# A void needs evidence

## The problem

[Settling](settling.md) held under kills and pauses, but charged twice wherever a void was about something other than the edge assumed. A void says that one table has no row now. The edge took that to mean that the attempt never ran. That is false if the handler keeps no rows (F3006), if the table is another service's (F3003), or if the row has been pruned (F3008). The only guard was a bar, which a restore, a new shard or a new name for the route could lose (F3014, F3010, F3007).

## The design

The ledger records the permission, so that losing it is safe. The format stays 3: a claim has a longer tail, and the notes use tables that were there.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What proves a handler | A marked success, or a row that a question has found | Marked errors: the manual tells backends with no table to mark those. |
| What a handler is | Route, pool, host, method, and the backend's path with plain IDs folded | The route alone lets a sound handler vouch for a rowless one. Folding every segment with a digit merges `/v1/pay` and `/v2/pay`. The query holds free text, so no handler would be proved twice. |
| Where a proof is kept | A note among each shard's results, renewed four times in a retention | A kept address never expires, and clients choose the paths. One shard for all would stop every void while it is down. |
| How a loss cancels proofs | Their addresses hash the ledger's identity | Deleting them needs a command, and edges find some losses by themselves. |
| How a service is known | The same backends, seen from the same machine, are one service. Others must give the result of a sample, which is the finished attempt in a note | Certificates: two services share a wildcard. The list of backends alone: regions differ, and two services' sidecars do not. A setting: it would be wrong by default. The asker's own proof of the handler: two services may share a host and a path. |
| The sample's key and user | The payment's name stands for both | The ledger keeps no finished payment's key, and a handler may require the headers. |
| How old a void may be | The claim's own retention, by its shard's clock and by that machine's time | The asking edge's retention may have grown. Edges' clocks differ from each other. |
| A retry that meets a live attempt | It asks only if a void would be believed | Asking would void a sound attempt whose key nobody could then free. |

## What it costs

- A claim under `settle_path` is about 35 bytes longer. An edge writes three notes to each shard for a new handler, and takes up at most 256 new subjects of a route in a minute.
- A void takes one to three more reads of its shard. From another machine it takes one more question.
- A doubt waits for its handler's first success, also after a loss of commits and after a whole retention with none. A payment for a path that no handler serves stays in doubt, as it does with no `settle_path`. `voids --allow` ends both waits.
- A receipt that no backend holds now [waits for the ledger](bugs/bug-F1272-receipt-before-it-is-durable.md).

## What is left

- A handler that was proved and then stops keeping rows is believed until its first success. So is code that only the query or the body leads to.
- A path that no handler serves leaves a doubt (F3387). A rowless handler that charges and dies behind a proxy whose error page is missing gives the same 404 and the same void.
- A handler that checks a sample's key fails it (F3388). The real key would have to stay readable in the ledger after its payment has finished.
- A gRPC decline with a library's status needs its mark in a trailer (F3385). A receipt that is too large to send gives `RESOURCE_EXHAUSTED` after a marked head too, at the call and at every question.
- A lookup-only backend that has dropped a row leaves retries `running` until the result expires (F3391). Its 404 is that of a backend which is starting.
- A stranger can bar a route on which some path answers with an unmarked 2xx or 3xx.
- A claim of 0.6.0 names no handler or service. Its void needs `voids --allow` and a sample of its route and host (F3384). Its summary has the path, but not the pool or the headers, so a proof could be another handler's.
- If a claim's own backends have never given a result, the sample is one of its route and host, from before the claim if there is one. Two services with the same route and host cannot be told apart then.
