//! Whether any edge can be reached, for a caller that has somewhere else to go.

use std::sync::{Mutex, PoisonError};

use tokio_util::task::AbortOnDropHandle;

use crate::{Cause, RequestError, runtime};

/// Goes on waiting for an edge after its callers have left. An idle client is never offline, so each of them
/// would otherwise have to find that out anew.
#[derive(Default)]
pub(crate) struct Lookout(Mutex<Option<AbortOnDropHandle<()>>>);

impl Lookout {
    /// Waits for an edge that answers, or for the client to be offline.
    pub(crate) async fn reach(&self, client: larkwire::Client) -> Result<(), RequestError> {
        let caller = client.clone();
        let reached = runtime::run(async move {
            let mut offline = caller.offline();
            tokio::select! {
                biased;
                _ = offline.wait_for(|is_offline| *is_offline) => {
                    Err(RequestError::NotProcessed { kind: Cause::Network, reason: "no edge answers".into() })
                }
                connected = caller.connect() => Ok(connected?),
            }
        });
        let reached = reached.await;
        let mut task = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if reached.is_err() && task.as_ref().is_none_or(AbortOnDropHandle::is_finished) {
            *task = Some(runtime::spawn(async move { _ = client.connect().await }));
        }
        reached
    }
}
