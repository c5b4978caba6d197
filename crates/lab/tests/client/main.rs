//! The real client against real servers, over emulated links, in virtual time.

mod balancing;
mod battery;
mod city;
mod detection;
mod double_runs;
mod failover;
mod metrics;
mod network;
mod one_phone;
mod order;
mod payments;
mod rests;
mod retries;
mod scope;
mod steering;
mod suspension;
mod suspicion;
mod world;
mod writes;
