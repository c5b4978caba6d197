//! Runs the `larkwire` binary as its users do.

mod access_log;
mod backend;
mod demo;
mod descriptors;
mod desk;
mod directory;
mod doubts;
mod edge;
mod faults;
mod fleet;
mod freeing;
mod import;
mod launches;
mod ledger;
mod logging;
mod migration;
mod monitoring;
#[cfg(target_os = "linux")]
mod outbox;
mod paused_edge;
#[allow(dead_code)]
#[path = "../../../ledger/tests/it/support/postgres.rs"]
mod postgres;
mod qpack;
mod regions;
mod request;
mod settling;
mod stored;
mod stores;
#[cfg(target_os = "linux")]
mod take_over;
mod usage;

use larkwire_lab::stage::Stage;
use larkwire_lab::workload::SERVER_NAME;
use tempfile::TempDir;

const ANY_PORT: &str = "127.0.0.1:0";

/// The binary under test, and a folder that lasts as long as the first of the pair.
fn stage() -> (TempDir, Stage) {
    let folder = TempDir::new().unwrap();
    let stage = Stage::new(env!("CARGO_BIN_EXE_larkwire").into(), folder.path().into(), SERVER_NAME).unwrap();
    (folder, stage)
}

/// Creates empty databases, and returns their URLs.
async fn databases<const N: usize>(server: &postgres::Postgres, names: [&str; N]) -> [String; N] {
    let admin = server.admin().await;
    for name in names {
        admin.batch_execute(&format!("CREATE DATABASE {name}")).await.unwrap();
    }
    names.map(|name| format!("{}{name}", server.url().strip_suffix("postgres").unwrap()))
}

fn text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).unwrap()
}
