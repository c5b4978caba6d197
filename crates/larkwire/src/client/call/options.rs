//! What an app has asked for in a request's extensions. They are read here, once.

use std::time::SystemTime;

use http::request::Parts;

use super::payments::Keyed;
use crate::Timeouts;
use crate::client::authority::EdgeHost;
use crate::client::latest::Latest;
use crate::client::oversight::{CheckPeer, SentHandle};
use crate::client::prepared::Prepared;
use crate::client::success::Streaming;
use crate::client::upload::ReplayLimit;
use crate::controls::Controls;

/// A request extension for a PUT or DELETE that does no harm if a copy of it runs late, after later requests.
///
/// The client then sends it again when its edge fails or falls silent, as it does a read. A report of a position
/// with its time is such a write. One that sets a destination is not: its copy could undo a later one.
/// Without this or an idempotency key, a write that may have run ends as unknown.
#[derive(Clone, Copy, Debug)]
pub struct SafeToRunLate;

/// A request extension: no attempt leaves from this time on, by the device's clock.
#[derive(Clone, Copy)]
pub(in crate::client) struct LeaveBefore(pub(in crate::client) SystemTime);

pub(in crate::client) struct Options {
    pub(super) timeouts: Option<Timeouts>,
    pub(super) leave_before: Option<LeaveBefore>,
    /// The handle that the app holds.
    pub(super) prepared: Option<Prepared>,
    pub(super) is_keyed: bool,
    pub(super) may_run_late: bool,
    pub(super) is_streaming: bool,
    /// The app has listed the request's host as one that the edges speak for.
    pub(super) is_edge_host: bool,
    pub(super) latest: Option<Latest>,
    pub(super) replay_limit: ReplayLimit,
    pub(super) check_peer: Option<CheckPeer>,
    pub(super) sent_handle: Option<SentHandle>,
    pub(super) controls: Controls,
}

impl Options {
    /// Leaves only the extensions that say how the head is encoded.
    pub(super) fn take(head: &mut Parts) -> Self {
        let extensions = &mut head.extensions;
        Self {
            timeouts: extensions.remove(),
            leave_before: extensions.remove(),
            prepared: extensions.remove(),
            is_keyed: extensions.remove::<Keyed>().is_some(),
            may_run_late: extensions.remove::<SafeToRunLate>().is_some() && head.method.is_idempotent(),
            is_streaming: extensions.remove::<Streaming>().is_some(),
            is_edge_host: extensions.remove::<EdgeHost>().is_some(),
            latest: extensions.remove(),
            replay_limit: extensions.remove().unwrap_or_default(),
            check_peer: extensions.remove(),
            sent_handle: extensions.remove(),
            controls: Controls::take(extensions),
        }
    }
}
