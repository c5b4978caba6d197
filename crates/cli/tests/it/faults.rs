//! The whole campaign is in scripts/faults.sh. These faults need nothing but the binary.
#![cfg(target_os = "linux")]

use crate::{stage, text};

#[tokio::test]
async fn a_payment_runs_at_most_once_whichever_step_its_edge_stops_at() {
    let (_folder, stage) = stage();
    let kinds =
        "at-claim,at-forward,at-execution,at-store,at-answer,race,token-expiry,phone-killed,edge-wiped";
    let mut command =
        stage.command(["faults", "--phones", "3", "--silence-limit", "10", "--only", kinds, "--out"]);
    let output = command.arg(stage.file("out")).output().await.unwrap();
    assert!(output.status.success(), "{}{}", text(&output.stdout), text(&output.stderr));
    assert!(!text(&output.stdout).contains("unchecked"));
}
