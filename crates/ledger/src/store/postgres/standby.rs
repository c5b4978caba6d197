//! Proof that a primary's commits wait for a standby.
//!
//! `synchronous_standby_names` proves nothing. Commits go by a flag that the checkpointer sets when it next reads
//! the settings, and a failover may set them and promote the server while the checkpointer is busy. No query
//! shows that flag, but any role can see its own commits waiting.

use std::future::pending;

use futures_util::future::try_join;

use super::activity::ACTIVITY;
use super::connection::{Connection, Login};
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

/// Returns once a commit has been seen waiting. In a fleet another edge's soon is. If not, `second` logs in to make some.
pub(super) async fn see_a_commit_wait(
    primary: &Connection,
    second: impl Future<Output = Result<Login, Error>>,
) -> Result<(), Error> {
    if sees_one(primary, 30).await? {
        return Ok(());
    }
    let second = primary.within_timeout(second).await?;
    let commit = async {
        try_join(second.query("SET synchronous_commit = remote_apply"), second.query(COMMIT_REPEATEDLY))
            .await?;
        pending().await
    };
    let is_seen = tokio::select! {
        seen = sees_one(primary, 500) => seen,
        failure = commit => failure,
    };
    if is_seen? {
        Ok(())
    } else {
        Err(Error::Unavailable("its commits do not wait for a standby yet".into()))
    }
}

/// It looks once a millisecond. Both loops run in the server, since a wait can be far shorter than a round trip to it.
async fn sees_one(primary: &Connection, looks: u32) -> Result<bool, Error> {
    // A lock goes by the same name.
    let watch = format!(
        "DO $$ BEGIN
            FOR look IN 1..{looks} LOOP
                EXIT WHEN set_config('larkwire.seen', EXISTS (
                    SELECT FROM {ACTIVITY} WHERE (wait_event_type, wait_event) = ('IPC', 'SyncRep')
                )::text, false)::boolean;
                PERFORM pg_sleep(0.001);
            END LOOP;
        END $$"
    );
    let (_, seen) = try_join(
        primary.query(&watch),
        primary.query("SELECT WHERE current_setting('larkwire.seen')::boolean"),
    )
    .await?;
    Ok(!seen.is_empty())
}
