//! Puts an edge's retention on record again after a restore, which need not break its connection.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Postgres;

const RETRY_PERIOD: Duration = Duration::from_secs(1);

/// An edge's store records it whenever it connects. This is a second one, since a gatherer takes only batches.
pub(super) fn record_again(mut store: Postgres) -> JoinSet<()> {
    let mut task = JoinSet::new();
    task.spawn(async move {
        while store.connect().await.is_err() {
            sleep(RETRY_PERIOD).await;
        }
    });
    task
}
