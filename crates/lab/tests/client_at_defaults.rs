//! The client's fault tests, again with no silence limit, where a request's deadline is its bound.

#![expect(dead_code, reason = "the other tests use the rest of the world and its network")]

#[path = "client/battery.rs"]
mod battery;
#[path = "client/chaos.rs"]
mod chaos;
#[path = "client/double_runs.rs"]
mod double_runs;
#[path = "client/failover.rs"]
mod failover;
#[path = "client/http3.rs"]
mod http3;
#[path = "client/network/mod.rs"]
mod network;
#[path = "client/payments.rs"]
mod payments;
#[path = "client/rests.rs"]
mod rests;
#[path = "client/retries.rs"]
mod retries;
#[path = "client/scope.rs"]
mod scope;
#[path = "client/spare_ids.rs"]
mod spare_ids;
#[path = "client/suspension.rs"]
mod suspension;
#[path = "client/suspicion.rs"]
mod suspicion;
#[path = "client/tcp_edge.rs"]
mod tcp_edge;
#[path = "client/tunnels.rs"]
mod tunnels;
#[path = "client/world.rs"]
mod world;
#[path = "client/writes.rs"]
mod writes;

const WIRE: http::Version = http::Version::HTTP_3;
const SILENCE_LIMIT: Option<std::time::Duration> = None;
