//! The edge on real sockets, between a real HTTP/3 connection and scripted backends.

mod backends;
mod config;
mod early_responses;
mod forwarding;
mod hedging;
mod held_bodies;
mod http1;
mod http2;
mod one_phone;
mod operations;
mod ordinary_posts;
mod own_keys;
mod payment_faults;
mod payments;
mod retries;
mod routes;
mod shards;
mod stalls;
mod streaming;
mod support;
mod tcp_clients;
mod upgrade;
mod users;
