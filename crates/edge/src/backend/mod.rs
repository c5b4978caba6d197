//! Sends requests to backends.
//!
//! A `Backend` is one server, and all workers share what is known of its health. Each worker reaches it through
//! an [`Upstream`] of its own, with its own connections and limits. `discovery` finds a pool's addresses, and its
//! `Roster` keeps a backend for each. A [`Pool`] picks among a worker's upstreams, and a `Call` makes one request's
//! attempts. `retry`, `wait`, `hedge`, `condition`, `headroom`, `outlier`, `expect` and `reuse` are policy, with no I/O.

mod affinity;
mod alarm;
mod attempt;
mod call;
mod closing;
mod complaints;
mod condition;
mod connection;
mod delivery;
mod descriptors;
mod discovery;
mod download;
mod early;
mod endpoint;
mod expect;
mod grpc_health;
mod headroom;
mod health;
mod hedge;
mod http1;
mod http2;
mod lanes;
mod late_upload;
mod lineup;
mod lingering;
mod monitor;
mod order;
mod outcome;
mod outlier;
mod placing;
mod pool;
mod probe;
mod probe_host;
mod pulse;
mod queue;
mod registry;
mod reply;
mod response_head;
mod retry;
mod reuse;
mod roster;
mod tls;
mod transport;
mod tunnel;
mod unattended;
mod upload;
mod upstream;
mod usage;
mod wait;

pub(crate) use self::alarm::drive;
pub(crate) use self::call::Call;
pub(crate) use self::condition::Health;
pub(crate) use self::delivery::Delivery;
pub(crate) use self::download::{Download, Filled, ReplyBody};
pub(crate) use self::order::Destination;
pub(crate) use self::pool::Pool;
pub(crate) use self::registry::Backends;
pub(crate) use self::reply::{Relayed, Reply, UploadAtRisk};
pub(crate) use self::transport::Ending;
pub(crate) use self::unattended::Caretaker;
pub(crate) use self::upload::{Source, Upload};
pub(crate) use self::usage::Usage;
