//! The real client against real servers, over emulated links, in virtual time.

mod city;
mod failover;
mod network;
mod payments;
mod retries;
mod suspicion;
mod world;
