//! The real client against real servers, over emulated links, in virtual time.

mod backlog;
mod city;
mod failover;
mod metrics;
mod network;
mod order;
mod payments;
mod retries;
mod suspension;
mod suspicion;
mod world;
