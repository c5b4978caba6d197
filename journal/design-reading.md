# What does a new maintainer stumble on?

The Rust source of every crate was read once through, for names, structure, leftovers and logic that is written twice.
Tests, benchmarks, the Python harnesses and the bindings' extras were searched, and read only where a search pointed.

## Faults

| Fault | Cause | Now |
| --- | --- | --- |
| With `accept: application/json, text/event-stream`, a client gave up after 75 s while its edge would wait an hour. | Each had its own rule for what asks for a stream, and the edge's missed `;q=`. | One rule, in `larkwire`'s `semantics.rs`. |
| The client did not build without the `server` feature. | Other members of the workspace lent it a feature of tokio-util. | `.ci/lint` builds it alone. |
| The default memory budget ignored a container's limit under cgroup v1. | Only v2's file was read. | `server/machine.rs` reads both. |

## Import cycles

Rust had two, and Python none. The ledger's stores knew its shard map, which is kept in a store. QUIC's `config` reached
into `stream`, which led back through `flow_control`. `scripts/check_imports.py` now keeps cycles out. It compares
siblings and follows re-exports, since a cycle through `crate::Name` shows in no `use` of a module. A parent and its
children may name each other: that is how one type's methods are spread over files.

## Written twice, and merged

A search found 165 pairs of places that share six lines, word for word or in shape. Most were only the shape of a test,
a struct or a list of constants. Nearly all real repeats were in different words, and were
found by reading.

| Logic | Copies | Now in |
| --- | --- | --- |
| Which responses have no body, which are streams, and a header's number | 2 or 3 each | `semantics.rs` |
| Passing I/O on to an inner stream | 3 | `forward_io!` |
| A pause that doubles up to a limit | 6 | `client/backoff.rs` |
| The lock on the ledger's schema | 3 | `LOCK_SCHEMA` |
| The handshake's choice of timetables | 2 | one `match` |
| A connection's default memory | 2 | the server's builder |
| The certificate of the scripts in `bench/` | 3 | `bench/servers.py` |

## Names and jobs

Eight files had two jobs and were split: the ledger's `store`, the edge's `config`, `payments` and `transport`, the client's
`call` and `edges`, HTTP/3's `priority` and QUIC's `repair/plan`. Seven more were renamed for what they do, such as `cache.rs` to
`prefetch.rs` and `address.rs` to `lookup.rs`. Types that shared a name with another, such as `Link` and `Watched`, were
renamed. `Lane` means one, and no type is called `Budget`. The protocol crates, the library, the edge and the ledger no longer
speak of phones, rides or tiles in their source. The lab and the bindings do, since that is what they are about.

No tap, unused `pub` item or unused dependency was found. noq remains as a test's peer, and `noq-udp` for sockets. Of the 51
tests with no assertion of their own, each calls a function that checks, or fails by a panic or a time limit.

## Left, and why

| What | Why |
| --- | --- |
| `Allowance::reserve` is async and never waits, and two metrics still say `reserved` and `lent`. | They are released API. |
| Three guesses at which segments of a path are IDs: the client's `keyed_paths`, the edge's `expect`, and HTTP/3's `Family`. | A wrong guess costs each something else, so their rules differ. |
| The allowance for a suspended app, in HTTP/3 and in `deadline.rs`. | One is given the time, and the other runs on tokio's clock. |
| The client repeats the hash that gives a key its slot. | It is part of the protocol, and a client must not depend on the ledger. |
| The ledger and `larkwire` each split PEM files. | Neither depends on the other. |
| The server and the edge each have a `Lingering`. | They share the forwarding. The server half-closes, and the edge only flushes. |
| The old schema in `format-1-postgres.sql`. | It is a fixture, and must not follow the schema. |
| Standard and compact QPACK each have a `Table`, a `Draft` and an `EncoderState`. Client and server each have a `Builder`. | The same job has the same name. |
| `compact/policy/common.rs` has a vague name, and the lab has several `Options`, `Relay`s and `Phone`s. | Not done. Their modules tell them apart. |
| Each harness in a folder of its own makes its certificate, finds ports and reads `/proc` itself. | Python scripts share code only within a folder, and each runs with nothing installed. |
| The simulator gives up on a request after 30 s, and the client after 75. | It takes the protocol's default. A change would move published figures. |
| `interop/run.sh` looks in `../shared` for a corpus and a workload. | It runs without them, and with them it tests more. |
