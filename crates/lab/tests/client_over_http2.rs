//! The client's tests that hold on every wire, again with UDP blocked, so that the two cannot drift apart.

#![expect(dead_code, reason = "the other tests use the rest of the world and its network")]

#[path = "client/double_runs.rs"]
mod double_runs;
#[path = "client/failover.rs"]
mod failover;
#[path = "client/latest.rs"]
mod latest;
#[path = "client/network/mod.rs"]
mod network;
#[path = "client/payments.rs"]
mod payments;
#[path = "client/progress.rs"]
mod progress;
#[path = "client/restarts.rs"]
mod restarts;
#[path = "client/retries.rs"]
mod retries;
#[path = "client/scope.rs"]
mod scope;
#[path = "client/shedding.rs"]
mod shedding;
#[path = "client/subscriptions.rs"]
mod subscriptions;
#[path = "client/suspension.rs"]
mod suspension;
#[path = "client/suspicion.rs"]
mod suspicion;
#[path = "client/tcp_edge.rs"]
mod tcp_edge;
#[path = "client/unread.rs"]
mod unread;
#[path = "client/world.rs"]
mod world;
#[path = "client/writes.rs"]
mod writes;

const WIRE: http::Version = http::Version::HTTP_2;
const SILENCE_LIMIT: Option<std::time::Duration> = Some(std::time::Duration::from_secs(10));
