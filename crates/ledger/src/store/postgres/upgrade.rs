//! Finishes an upgrade that a vacuum of `settled` has held up.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use super::servers::Servers;

const RETRY_PERIOD: Duration = Duration::from_secs(4);

/// Each new connection tries to add what the ledger lacks, so this makes them until one has. Dropping the task ends it.
pub(super) fn finish_later(mut servers: Servers) -> JoinSet<()> {
    tracing::warn!(
        "no key expires until the ledger is upgraded, which waits for a vacuum of larkwire.settled to end"
    );
    let mut task = JoinSet::new();
    task.spawn(async move {
        loop {
            sleep(RETRY_PERIOD).await;
            if servers.connect_to_primary().await.is_ok_and(|connection| connection.keeps_proofs) {
                return tracing::info!("the ledger is upgraded");
            }
        }
    });
    task
}
