//! The client's fault tests, again with no silence limit, where a request's deadline is its bound.

#[path = "client/balancing.rs"]
mod balancing;
#[path = "client/battery.rs"]
mod battery;
#[path = "client/changing_links.rs"]
mod changing_links;
#[path = "client/changing_networks.rs"]
mod changing_networks;
#[path = "client/chaos.rs"]
mod chaos;
#[path = "client/city.rs"]
mod city;
#[path = "client/closed_ports.rs"]
mod closed_ports;
#[path = "client/detection.rs"]
mod detection;
#[path = "client/directory.rs"]
mod directory;
#[path = "client/double_runs.rs"]
mod double_runs;
#[path = "client/failover.rs"]
mod failover;
#[path = "client/http3.rs"]
mod http3;
#[path = "client/long_streams.rs"]
mod long_streams;
#[path = "client/metrics.rs"]
mod metrics;
#[path = "client/modes.rs"]
mod modes;
#[path = "client/network/mod.rs"]
mod network;
#[path = "client/one_phone.rs"]
mod one_phone;
#[path = "client/order.rs"]
mod order;
#[path = "client/payments.rs"]
mod payments;
#[path = "client/records.rs"]
mod records;
#[path = "client/restarts.rs"]
mod restarts;
#[path = "client/rests.rs"]
mod rests;
#[path = "client/retries.rs"]
mod retries;
#[path = "client/rider.rs"]
mod rider;
#[path = "client/rough_trips.rs"]
mod rough_trips;
#[path = "client/scope.rs"]
mod scope;
#[path = "client/shedding.rs"]
mod shedding;
#[path = "client/spare_ids.rs"]
mod spare_ids;
#[path = "client/steering.rs"]
mod steering;
#[path = "client/suspension.rs"]
mod suspension;
#[path = "client/suspicion.rs"]
mod suspicion;
#[path = "client/tcp_edge.rs"]
mod tcp_edge;
#[path = "client/transfers.rs"]
mod transfers;
#[path = "client/tunnels.rs"]
mod tunnels;
#[path = "client/world.rs"]
mod world;
#[path = "client/writes.rs"]
mod writes;

const WIRE: http::Version = http::Version::HTTP_3;
const SILENCE_LIMIT: Option<std::time::Duration> = None;
