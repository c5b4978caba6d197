//! Proof that a primary's commits wait for a standby.
//!
//! `synchronous_standby_names` proves nothing. Commits go by a flag that the checkpointer sets when it next reads
//! the settings, and a failover may set them and promote the server while the checkpointer is busy. No query
//! shows that flag, but any role can see its own commits waiting.

use std::future::pending;

use super::activity::ACTIVITY;
use super::connection::Connection;
use crate::Error;

/// A commit waits only if its transaction wrote to the WAL.
const COMMIT_REPEATEDLY: &str = "
    DO $$ BEGIN
        WHILE clock_timestamp() < statement_timestamp() + '100 ms' LOOP
            PERFORM pg_logical_emit_message(true, 'larkwire', '');
            COMMIT;
        END LOOP;
    END $$
";

/// Returns once a commit has been seen waiting. If none is under way, `second` is connected to make some.
pub(super) async fn see_a_commit_wait(
    primary: &Connection,
    second: impl Future<Output = Result<Connection, Error>>,
) -> Result<(), Error> {
    // A lock goes by the same name.
    let waiting = format!("SELECT FROM {ACTIVITY} WHERE (wait_event_type, wait_event) = ('IPC', 'SyncRep')");
    if !primary.query(&waiting, &[]).await?.is_empty() {
        return Ok(());
    }
    let second = second.await?;
    // Both loops run in the server, since a wait can be far shorter than a round trip to it.
    let watch = format!(
        "DO $$ BEGIN
            FOR look IN 1..500 LOOP
                IF EXISTS ({waiting}) THEN RETURN; END IF;
                PERFORM pg_sleep(0.001);
            END LOOP;
            RAISE 'its commits do not wait for a standby yet';
        END $$"
    );
    let commit = async {
        second.query(COMMIT_REPEATEDLY, &[]).await?;
        pending().await
    };
    tokio::select! {
        seen = primary.query(&watch, &[]) => seen.map(drop),
        failure = commit => failure,
    }
}
