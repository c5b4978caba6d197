//! What one worker's TCP connections share.

use std::sync::Arc;

use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::Common;
use crate::admission::Resources;

/// One worker's TCP side.
pub(crate) struct Front<S> {
    pub(super) common: Arc<Common>,
    pub(super) resources: Arc<Resources>,
    pub(super) service: S,
    /// Every connection holds the front, so a drain waits for them all.
    _serving: TaskTrackerToken,
}

impl<S> Front<S> {
    pub(crate) fn new(common: Arc<Common>, resources: Arc<Resources>, service: S) -> Self {
        Self { _serving: common.serving.token(), common, resources, service }
    }
}
