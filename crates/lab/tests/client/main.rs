//! The real client against real servers, over emulated links, in virtual time.

mod city;
mod failover;
mod metrics;
mod network;
mod one_phone;
mod order;
mod payments;
mod retries;
mod suspension;
mod suspicion;
mod world;
