//! An HTTP/3 reverse proxy that runs each payment at most once.
//!
//! ```no_run
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! use larkwire_edge::{Config, Edge};
//!
//! let edge = Edge::start(Config::load("edge.toml".as_ref(), None)?).await?;
//! println!("listening on {}", edge.local_addr());
//! edge.drain().await;
//! # Ok(()) }
//! ```
//!
//! A request stays on the worker that received it. `proxy` picks its route (`routes`) and cleans its
//! `head` by the rules in `headers`. A keyed request then goes through `payments`, a read perhaps through the
//! `cache`, and any other straight to a `backend`. Whatever the edge answers by itself is listed in `refusal`.

mod admin;
mod admission;
mod answered;
mod backend;
mod buffer;
mod cache;
mod cache_outcome;
mod canary;
mod coding;
mod compress;
mod config;
mod credentials;
mod directory;
mod edge;
mod failed_probe;
mod fields;
mod folder;
mod followed_file;
mod form;
mod form_guard;
mod head;
mod headers;
mod inbound;
mod key_ring;
mod key_set;
mod listed_name;
mod log;
mod marks;
mod metrics;
mod narrow;
mod offer;
mod outgoing;
mod parts;
mod paths;
mod payments;
mod plain_http;
mod progress;
mod proxy;
mod purgers;
mod rate_limit;
mod record;
mod refusal;
mod renewal;
mod routes;
mod running;
mod secrets;
mod source;
mod spans;
mod spool;
mod start_error;
mod steps;
mod streams;
mod succession;
mod token;
mod trace_context;
mod trail;
mod users;
mod web_client;
mod whole;

pub use config::{BackendUrl, Config, ConfigError, Flags};
pub use edge::Edge;
pub use log::Log;
pub use start_error::StartError;
pub use succession::{Alarm, Call};
