//! SQLite on a disk whose sync fails once, followed by a power cut. `faulty_disk.c` plays the disk.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use larkwire_ledger::{Ledger, Reclaim};
use tempfile::TempDir;

use crate::support::*;

const KEYS: [&str; 3] = ["a", "b", "c"];

#[tokio::test]
async fn payments_confirmed_after_a_failed_sync_survive_a_power_cut() {
    let machine = Machine::new();
    machine.run("idle fail pay");
    machine.assert_survives_a_power_cut().await;
}

/// The next process recovers the failed commit from the page cache, and would build on it.
#[tokio::test]
async fn so_do_those_of_an_edge_that_starts_after_the_failed_sync() {
    let machine = Machine::new();
    machine.run("fail-and-exit");
    machine.run("pay");
    machine.assert_survives_a_power_cut().await;
}

struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        let machine = Self(tempfile::tempdir().unwrap());
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/it/faulty_disk.c");
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", source, "-o"]).arg(machine.file("disk.so"));
        assert!(compile.status().unwrap().success());
        machine
    }

    fn file(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn run(&self, steps: &str) {
        let mut edge = Command::new(std::env::current_exe().unwrap());
        edge.args(["--exact", "power_cut::edge", "--ignored"]).env("LD_PRELOAD", self.file("disk.so"));
        let output = edge.env("FOLDER", self.0.path()).env("STEPS", steps).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    }

    async fn assert_survives_a_power_cut(&self) {
        for suffix in ["", "-wal"] {
            let after = self.file(&format!("after.db{suffix}"));
            fs::copy(self.file(&format!("ledger.db{suffix}.disk")), after).unwrap();
        }
        let ledger = open(self.file("after.db").to_str().unwrap()).await;
        for key in KEYS {
            assert_eq!(ledger.status(&attempt(key)).await, Ok(paid()), "key {key}");
        }
    }
}

#[tokio::test]
#[ignore = "the process that the other tests run on the faulty disk"]
async fn edge() {
    let (Ok(folder), Ok(steps)) = (std::env::var("FOLDER"), std::env::var("STEPS")) else { return };
    let path = Path::new(&folder).join("ledger.db");
    let ledger = open(path.to_str().unwrap()).await;
    let fault = path.with_file_name("ledger.db-wal.fail");
    for step in steps.split(' ') {
        match step {
            // Other edges' first batches are bare heartbeats.
            "idle" => {
                for _ in 0..3 {
                    std::mem::forget(open(path.to_str().unwrap()).await);
                }
            }
            "fail" => {
                fs::write(&fault, "").unwrap();
                until("a sync fails", async || ledger.flush().await.is_ok() && !fault.exists()).await;
            }
            "fail-and-exit" => exit_at_a_failed_sync(&ledger, &fault).await,
            _ => {
                for key in KEYS {
                    pay(&ledger, &attempt(key)).await;
                }
            }
        }
    }
    // Closing the file would checkpoint it.
    std::process::exit(0);
}

async fn exit_at_a_failed_sync(ledger: &Ledger, fault: &Path) {
    fs::write(fault, "").unwrap();
    let fault = fault.to_owned();
    std::thread::spawn(move || {
        while fault.exists() {
            std::thread::sleep(Duration::from_micros(100));
        }
        std::process::exit(0);
    });
    let _ = ledger.claim(&attempt("failed"), &payment(), Reclaim::Never).await;
    std::future::pending().await
}
