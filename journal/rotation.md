# Renewing certificates and rotating the secret

## The problem

A renewed certificate needed a reload, which Kubernetes and most issuing tools do not send. A new secret cost every phone its ticket, and so its early data. Nothing showed which edges had loaded a changed file.

## Certificates

| Option | Why not, or why |
| --- | --- |
| Reload whenever a certificate changes | That would also apply a half-edited settings file, or a new secret that needs another edge. |
| A resolver inside rustls that reads the files | It would not cover pools' roots, the expiry metric, or sessions that resume under an old identity. |
| inotify | It misses a swapped link unless every folder on the way is watched. |
| **Hash all of the files each second, and load only the certificates again** | It works for any way of replacing them. The loader is the one that `--check` uses. |

Files count once two looks agree, and again after they have been loaded. A tool that writes the key and the chain apart passes through states that do not load, and those change nothing. A new certificate that is expired or not yet valid is refused too, unlike in a reload, because nobody watches a renewal. Certificates that are already in use are spared that check, or one forgotten name would block the renewal of all others.

A key that is given through a pipe can be read only once, so nothing is followed then.

## The secret

We searched for every key that is drawn from it. Handles, stamps and stored responses use none, which the plan had feared.

| Drawn from it | With only a second key for tickets | Now |
| --- | --- | --- |
| TLS tickets | Safe | Opened under both |
| Address tokens | Early data would still be lost, since its session travels in the token | Opened under both |
| The key of stateless resets, and the default `edge_id` | A killed edge's phones would wait out their silence limit | An ID that the old key claims is reset with the old key |
| The certificate and token of edges that share a cache | Edges at different steps would refuse each other | Both are accepted |
| The key of connection IDs | A QUIC-LB balancer could not tell old IDs from new | `load_balancer_config` sets the draft's configuration bits |

Keeping the key of connection IDs in a file of its own was the other option for the last row. It would have left one secret that cannot be rotated.

Two steps are not enough. While a fleet is half changed, a ticket under the new secret reaches edges that lack it. So the first step only adds the new secret as the "old" one.

One ID in 65,536 under the old key also passes for one under the new. Its reset means nothing to the phone, which then waits out its silence limit.

## The hash

It is that of the file's text, so that `sha256sum` gives the same. A hash of the parsed settings would ignore comments, but nobody could compute it. There is no alert on edges that differ, since a file may name its own edge's zone or ID.

## What the simulation found

Its visitor was refused over TCP by an edge that had restarted beside a retired one. Only the simulated branch of `inherit` had lacked the step that listens again, so such runs had never had TCP. Both branches now share that step.

## Not run

The machine had no Docker engine and no cluster, so the Dockerfile and the manifest have not been run. [The page](../docs/reference/containers.md) says so.
