//! Kills `larkwire ledger migrate` at each of its steps.

use std::time::{Duration, Instant};

use tokio::time::sleep;
use tokio_postgres::Client;

use super::rig::{Program, Rig};
use crate::postgres::connect;

/// The advisory lock that a store's upgrade takes.
const SCHEMA_LOCK: &str = "x'6c61726b77697265'::bigint";
/// The one that this test has a new charter take.
const CHARTER_LOCK: &str = "7";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// The store shuts 0.5.0 out.
    Fence(usize),
    /// It gets the charter of format 3.
    Charter(usize),
}

impl Step {
    /// In their order. A file's charter is the last step, so only a whole run takes that.
    pub(super) fn all(rig: &Rig) -> Vec<Self> {
        if !rig.stores[0].starts_with("postgres") {
            return vec![Self::Fence(0)];
        }
        let shards = 0..rig.stores.len();
        shards.clone().map(Self::Fence).chain(shards.map(Self::Charter)).collect()
    }

    /// Starts the migration, and has it end without taking a later step than this.
    pub(super) async fn stop_at(self, rig: &Rig) {
        let (Self::Fence(shard) | Self::Charter(shard)) = self;
        let store = &rig.stores[shard];
        if store.starts_with("postgres") {
            return self.kill_at(rig, &connect(store).await).await;
        }
        let file = rusqlite::Connection::open(store).unwrap();
        file.busy_timeout(Duration::from_secs(60)).unwrap();
        file.execute_batch(
            "CREATE TRIGGER stop BEFORE UPDATE ON charter BEGIN SELECT RAISE(ABORT, 'stop'); END",
        )
        .unwrap();
        assert!(!rig.command(Program::New, "migrate --shut-out").output().await.unwrap().status.success());
        file.execute_batch("DROP TRIGGER stop").unwrap();
        assert_eq!(file.pragma_query_value(None, "user_version", |row| row.get(0)), Ok(3));
    }

    /// The command dies while the step's statement waits for a lock. The server then commits that all the same.
    async fn kill_at(self, rig: &Rig, store: &Client) {
        let lock = if let Self::Fence(_) = self { SCHEMA_LOCK } else { CHARTER_LOCK };
        if let Self::Charter(_) = self {
            let wait = format!(
                "CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    PERFORM pg_advisory_xact_lock({lock});
                    RETURN NEW;
                END $$;
                CREATE TRIGGER wait BEFORE UPDATE ON larkwire.charter FOR EACH ROW EXECUTE FUNCTION wait()"
            );
            store.batch_execute(&wait).await.unwrap();
        }
        let state = "SELECT format::text || version FROM larkwire.ledger, larkwire.charter";
        let before: String = store.query_one(state, &[]).await.unwrap().get(0);
        store.batch_execute(&format!("SELECT pg_advisory_lock({lock})")).await.unwrap();
        let mut migration = rig.command(Program::New, "migrate --shut-out").spawn().unwrap();
        let waiters = "SELECT FROM pg_stat_activity WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))";
        self.until(async || !store.query(waiters, &[]).await.unwrap().is_empty()).await;
        migration.kill().await.unwrap();
        store.batch_execute("SELECT pg_advisory_unlock_all()").await.unwrap();
        self.until(async || store.query_one(state, &[]).await.unwrap().get::<_, &str>(0) != before).await;
    }

    async fn until(self, mut condition: impl AsyncFnMut() -> bool) {
        let start = Instant::now();
        while !condition().await {
            assert!(
                start.elapsed() < Duration::from_secs(60),
                "the migration does not take the step {self:?}"
            );
            sleep(Duration::from_millis(5)).await;
        }
    }
}
