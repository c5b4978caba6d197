//! The real client against real servers, over emulated links, in virtual time.

#![expect(dead_code, reason = "the tests at the defaults use the rest of the world and its network")]

mod balancing;
mod battery;
mod city;
mod detection;
mod double_runs;
mod failover;
mod http3;
mod latest;
mod metrics;
mod network;
mod one_phone;
mod order;
mod overload;
mod payments;
mod progress;
mod refusals;
mod rests;
mod retries;
mod rider;
mod scope;
mod steering;
mod subscriptions;
mod suspension;
mod suspicion;
mod tcp_edge;
mod two_networks;
mod world;
mod writes;

const WIRE: http::Version = http::Version::HTTP_3;
const SILENCE_LIMIT: Option<std::time::Duration> = Some(std::time::Duration::from_secs(10));
