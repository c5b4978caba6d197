//! The rules of RFC 9000, 9001 and 9002, and the faults that other stacks shipped. `conformance.md` is the index.

#[path = "../peer/mod.rs"]
mod peer;

mod bounds;
mod closing;
mod connection_ids;
mod credit;
mod departures;
mod handshake;
mod index;
mod keys;
mod multipath;
mod packets;
mod paths;
mod recovery;
mod secrecy;
mod seeded;
mod streams;
mod support;
mod tokens;
