//! The client's fault tests, with neither a silence limit nor UDP.

#![expect(dead_code, reason = "the other tests use the rest of the world and its network")]

#[path = "client/double_runs.rs"]
mod double_runs;
#[path = "client/failover.rs"]
mod failover;
#[path = "client/network/mod.rs"]
mod network;
#[path = "client/payments.rs"]
mod payments;
#[path = "client/records.rs"]
mod records;
#[path = "client/retries.rs"]
mod retries;
#[path = "client/scope.rs"]
mod scope;
#[path = "client/suspension.rs"]
mod suspension;
#[path = "client/suspicion.rs"]
mod suspicion;
#[path = "client/tcp_edge.rs"]
mod tcp_edge;
#[path = "client/transfers.rs"]
mod transfers;
#[path = "client/world.rs"]
mod world;
#[path = "client/writes.rs"]
mod writes;

const WIRE: http::Version = http::Version::HTTP_2;
const SILENCE_LIMIT: Option<std::time::Duration> = None;
