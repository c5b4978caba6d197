//! The ledger through its public API. `cluster/test.sh` also runs the tests that need PostgreSQL.

/// Makes tests of each `async fn name(location: &str)`: on SQLite, and on PostgreSQL with and without a gatherer.
macro_rules! on_both_stores {
    ($($name:ident),* $(,)?) => {
        mod sqlite {
            $(#[tokio::test]
            async fn $name() {
                let (_folder, path) = crate::support::sqlite_file();
                super::$name(&path).await;
            })*
        }
        mod postgres {
            $(#[tokio::test]
            #[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
            async fn $name() {
                let server = crate::support::Postgres::start(&[]);
                super::$name(&server.url()).await;
            })*
        }
        mod gathered {
            $(#[tokio::test]
            #[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
            async fn $name() {
                let server = crate::support::Postgres::start(&[]);
                let _gatherer = crate::support::Gathering::start(&server.url()).await;
                super::$name(&crate::support::gathered(&server.url())).await;
            })*
        }
    };
}

/// Makes tests of each `async fn name(store: fn() -> Store)`, on SQLite and on PostgreSQL.
macro_rules! on_new_stores {
    ($($name:ident),* $(,)?) => {
        mod sqlite {
            $(#[tokio::test]
            async fn $name() {
                super::$name(crate::support::Store::sqlite).await;
            })*
        }
        mod postgres {
            $(#[tokio::test]
            #[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
            async fn $name() {
                super::$name(crate::support::Store::postgres).await;
            })*
        }
    };
}

/// Makes tests of each `async fn name(store: fn() -> Store)`, on stores that can be shards: in memory and on PostgreSQL.
macro_rules! on_shards {
    ($($name:ident),* $(,)?) => {
        mod simulated {
            $(#[tokio::test]
            async fn $name() {
                super::$name(crate::support::Store::simulated).await;
            })*
        }
        mod postgres {
            $(#[tokio::test]
            #[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
            async fn $name() {
                super::$name(crate::support::Store::postgres).await;
            })*
        }
    };
}

mod aging;
mod copies;
mod counts;
mod dumps;
mod elections;
mod expiry;
mod failover;
mod fleets;
mod freed;
mod full_disks;
mod gatherer;
mod imports;
mod kept;
mod keys;
mod locations;
mod logins;
mod losses;
mod lost_shards;
mod manual;
mod migration;
mod moves;
mod old_disks;
mod operator;
mod postgres;
mod power_cut;
mod readings;
mod regions;
mod rejoining;
mod replication;
mod restores;
mod scopes;
mod second_copies;
mod shape;
mod shards;
mod signs;
mod sqlite;
mod stalls;
mod stranded;
mod streams;
mod support;
mod sweeps;
mod tls_files;
mod witnesses;
