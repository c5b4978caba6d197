//! Stores of either kind that a test can back up, restore and age.

use larkwire_ledger::Growth;
use larkwire_ledger::simulation::Simulated;
use rusqlite::backup::Progress;
use rusqlite::{Connection, MAIN_DB};
use tempfile::TempDir;

use super::{PATIENT, Postgres, connect, sqlite_file};

pub(crate) const DAY: i64 = 86_400_000;

pub(crate) enum Store {
    Sqlite(TempDir, String),
    Postgres(Postgres),
    /// The folder is for its backup.
    Simulated(TempDir, Simulated),
}

impl Store {
    pub(crate) fn sqlite() -> Self {
        let (folder, path) = sqlite_file();
        Self::Sqlite(folder, path)
    }

    pub(crate) fn postgres() -> Self {
        Self::Postgres(Postgres::start(&[]))
    }

    pub(crate) fn simulated() -> Self {
        Self::Simulated(tempfile::tempdir().unwrap(), Simulated::new(1))
    }

    pub(crate) fn location(&self) -> String {
        match self {
            Self::Sqlite(_, path) => path.clone(),
            Self::Postgres(server) => server.url(),
            Self::Simulated(_, store) => store.location(),
        }
    }

    pub(crate) fn backup_file(&self) -> std::path::PathBuf {
        match self {
            Self::Postgres(server) => server.folder.path().join("backup"),
            Self::Sqlite(folder, _) | Self::Simulated(folder, _) => folder.path().join("backup"),
        }
    }

    pub(crate) fn back_up(&self) {
        match self {
            Self::Postgres(server) => {
                server.call("pg_dump", &["-n", "larkwire", "-f", "backup", &server.url()])
            }
            Self::Sqlite(folder, _) | Self::Simulated(folder, _) => self
                .with_sqlite(|db| db.backup(MAIN_DB, folder.path().join("backup"), None::<fn(Progress)>))
                .unwrap(),
        }
    }

    pub(crate) fn restore(&self) {
        self.restore_and("");
    }

    /// The same as a disk's snapshot does it, with no sign of a dump.
    pub(crate) fn roll_back(&self) {
        self.restore_and("DROP TABLE larkwire.homes, larkwire.copied_runs");
    }

    fn restore_and(&self, on_postgres: &str) {
        match self {
            Self::Postgres(server) => {
                let drop = "DROP TABLE larkwire.runs; DROP SCHEMA larkwire CASCADE";
                let url = server.url();
                server.call(
                    "psql",
                    &["-1", "-v", "ON_ERROR_STOP=1", "-c", drop, "-f", "backup", "-c", on_postgres, &url],
                );
            }
            Self::Sqlite(folder, _) | Self::Simulated(folder, _) => {
                self.with_sqlite(|db| {
                    db.restore(MAIN_DB, folder.path().join("backup"), None::<fn(Progress)>)
                })
                .unwrap();
            }
        }
    }

    pub(crate) async fn execute(&self, sql: &str) -> Result<(), String> {
        let Self::Postgres(server) = self else {
            return self.with_sqlite(|db| db.execute_batch(sql)).map_err(|error| error.to_string());
        };
        let sql = format!("SET search_path = larkwire; {sql}");
        connect(&server.url()).await.batch_execute(&sql).await.map_err(|error| format!("{error:?}"))
    }

    pub(crate) async fn number(&self, sql: &str) -> i64 {
        let Self::Postgres(server) = self else {
            return self.with_sqlite(|db| db.query_row(sql, [], |row| row.get(0))).unwrap();
        };
        let client = connect(&server.url()).await;
        client.batch_execute("SET search_path = larkwire").await.unwrap();
        client.query_one(sql, &[]).await.unwrap().get(0)
    }

    fn with_sqlite<T>(&self, work: impl FnOnce(&mut Connection) -> T) -> T {
        match self {
            Self::Simulated(_, store) => store.with_database(0, work),
            _ => work(&mut file(&self.location())),
        }
    }

    /// Has writes of that kind to `table` fail, until the SQL that this returns is executed.
    pub(crate) async fn refuse(&self, kind: &str, table: &str) -> String {
        let (stop, resume) = match self {
            Self::Postgres(_) => (
                format!("ALTER TABLE {table} ADD CONSTRAINT stop CHECK (false) NOT VALID"),
                format!("ALTER TABLE {table} DROP CONSTRAINT stop"),
            ),
            _ => (
                format!(
                    "CREATE TRIGGER stop BEFORE {kind} ON {table} BEGIN SELECT RAISE(ABORT, 'stop'); END"
                ),
                "DROP TRIGGER stop".into(),
            ),
        };
        self.execute(&stop).await.unwrap();
        resume
    }

    pub(crate) async fn results(&self) -> usize {
        self.number("SELECT count(*) FROM results").await as usize
    }

    pub(crate) async fn now(&self) -> i64 {
        self.number("SELECT now FROM ledger").await
    }

    /// Leaves the clock as it would be after edges with the default retention had run for `millis`.
    pub(crate) async fn age(&self, millis: i64) {
        self.execute(&format!("UPDATE ledger SET now = now + {millis}")).await.unwrap();
        self.execute(&format!("UPDATE ledger SET horizon = now - {DAY} - 2000")).await.unwrap();
    }

    /// Waits until an edge has moved the clock twice more, and so has expired what the first move let it.
    pub(crate) async fn upkeep(&self) {
        for _ in 0..2 {
            let before = self.now().await;
            super::until("the clock moves", async || self.now().await > before).await;
        }
    }
}

fn file(path: &str) -> Connection {
    let file = Connection::open(path).unwrap();
    file.busy_timeout(PATIENT).unwrap();
    file
}

pub(crate) fn listed<'a>(stores: impl IntoIterator<Item = &'a Store>) -> String {
    larkwire_ledger::join_locations(stores.into_iter().map(Store::location)).unwrap()
}

pub(crate) async fn init(location: &str) {
    larkwire_ledger::init(location, &[]).await.unwrap();
}

pub(crate) async fn join_shards(location: &str) {
    Growth::open(location).await.unwrap().join(None).await.unwrap();
}

pub(crate) async fn spread_shards(location: &str) {
    Growth::open_joined(location).await.unwrap().spread().await.unwrap();
}
