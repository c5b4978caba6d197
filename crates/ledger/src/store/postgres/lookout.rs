//! Looks for a successor while the primary is silent. A machine that has lost its power closes no connection.
//!
//! To leave a connection is safe at any moment, since the next batch fences those that went before it.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_all;
use futures_util::{FutureExt, TryFutureExt};
use tokio::time::sleep;

use super::watches::{POLL_PERIOD, Watches};
use crate::Error;
use crate::store::Pending;

/// No standby takes over from a silent primary sooner, and the logins at the standbys take the rest of that time.
const PATIENCE: Duration = Duration::from_secs(1);

/// A primary, and the servers that could succeed it.
pub(super) struct Lookout {
    pub(super) watches: Arc<Watches>,
    pub(super) primary: usize,
    pub(super) timeline: i64,
}

impl Lookout {
    /// Fails the batch once another server takes commits on a later timeline. A deposed primary has an earlier one.
    pub(super) fn guard(self: Arc<Self>, batch: Pending) -> Pending {
        async move {
            tokio::select! {
                biased;
                answer = batch => answer,
                successor = sleep(PATIENCE).then(|()| self.successor().boxed()) => Err(Error::Unavailable(format!(
                    "{} has taken over from {}",
                    self.watches.name(successor),
                    self.watches.name(self.primary)
                ))),
            }
        }
        .boxed()
    }

    async fn successor(&self) -> usize {
        let others = (0..self.watches.len()).filter(|&server| server != self.primary);
        select_all(others.map(|server| self.until_it_leads(server).boxed())).await.0
    }

    async fn until_it_leads(&self, server: usize) -> usize {
        loop {
            match self.watches.look(server).and_then(async |login| login.timeline().await).await {
                Ok(timeline) if timeline > self.timeline => return server,
                // It may be the same server under another name.
                Ok(_) => return pending().await,
                Err(_) => sleep(POLL_PERIOD).await,
            }
        }
    }
}
