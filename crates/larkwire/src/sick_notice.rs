//! Passes a server's word that it is sick from a request's stream to its caller.

use std::sync::Arc;

use tokio::sync::Notify;

/// A request extension, which is notified when the server says that nothing behind it answers.
#[derive(Clone, Default)]
pub(crate) struct SickNotice(pub(crate) Arc<Notify>);
