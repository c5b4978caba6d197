use std::fs;
use std::process::Stdio;
use std::time::Duration;

use larkwire_lab::report::Report;
use larkwire_lab::stage::Stage;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::{stage, text};

/// The demo, run outside the checkout, with its temporary files under `tmp` in the stage's folder.
fn demo(stage: &Stage, args: &str) -> Command {
    fs::create_dir(stage.file("tmp")).unwrap();
    let mut command = stage.command(["demo"]);
    command.args(args.split(' ')).current_dir(stage.file("")).env("TMPDIR", stage.file("tmp"));
    command
}

#[tokio::test]
async fn payments_stay_right_when_an_edge_is_killed_halfway() {
    let (_folder, stage) = stage();
    let args = "--phones 40 --seconds 6 --link clean --kill-edge --json --html report.html";
    let output = demo(&stage, args).output().await.unwrap();
    assert!(output.status.success(), "{}", text(&output.stderr));

    let report: Report = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report.requests > 100 && report.link_bytes.down > report.link_bytes.up);
    assert_eq!((report.wrong, report.unfinished), (0, 0));
    assert_eq!(report.payments.map_or(Some(0), |payments| payments.executed_twice), Some(0));
    assert!(report.counters["connections"] > 40, "no phone had to move");
    assert!(fs::read_to_string(stage.file("report.html")).unwrap().contains("edge 3 was killed"));
    assert_eq!(fs::read_dir(stage.file("tmp")).unwrap().count(), 0);
}

#[tokio::test]
async fn the_same_phones_run_again_on_standard_http3() {
    let (_folder, stage) = stage();
    let output = demo(&stage, "--phones 10 --seconds 4 --json").output().await.unwrap();
    let progress = text(&output.stderr);
    assert!(output.status.success() && progress.contains("The same phones on the same links"), "{progress}");

    let mut json: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let standard: Report = serde_json::from_value(json["standard"].take()).unwrap();
    let report: Report = serde_json::from_value(json).unwrap();
    assert_eq!(report.requests, standard.requests);
    assert!(report.header_bytes.mean < standard.header_bytes.mean);
}

#[tokio::test]
async fn phones_walk_out_of_wi_fi_with_two_paths_and_then_with_one() {
    let (_folder, stage) = stage();
    let output =
        demo(&stage, "--phones 10 --seconds 4 --link clean --walk-out --json").output().await.unwrap();
    let progress = text(&output.stderr);
    assert!(output.status.success() && progress.contains("One network at a time"), "{progress}");

    let mut json: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let one_path: Report = serde_json::from_value(json["one_path"].take()).unwrap();
    let report: Report = serde_json::from_value(json).unwrap();
    assert_eq!((report.requests, report.failed), (one_path.requests, 0), "{report}");
    assert!(report.link_bytes.second > Some(0) && !report.counters.contains_key("handovers"));
    assert!(one_path.counters["handovers"] > 0);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn nothing_outlives_a_demo_that_is_interrupted_or_killed() {
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let (_folder, stage) = stage();
        let mut demo = demo(&stage, "--phones 3 --seconds 600").stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(demo.stderr.take().unwrap()).lines();
        while !lines.next_line().await.unwrap().expect("the demo ended").contains("answered") {}
        // The demo itself, a backend, three edges, three relays and the phones.
        assert_eq!(processes_of(&stage), 9);

        kill(Pid::from_raw(demo.id().unwrap().cast_signed()), signal).unwrap();
        let status = demo.wait().await.unwrap();
        if signal == Signal::SIGINT {
            assert_eq!((status.code(), processes_of(&stage)), (Some(130), 0));
            assert_eq!(fs::read_dir(stage.file("tmp")).unwrap().count(), 0);
        }
        let all_gone = async {
            while processes_of(&stage) > 0 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), all_gone).await.expect("a process is still running");
    }
}

/// Counts the processes that were started in the stage's folder.
#[cfg(target_os = "linux")]
fn processes_of(stage: &Stage) -> usize {
    let folder = stage.file("").canonicalize().unwrap();
    let processes = fs::read_dir("/proc").unwrap().flatten();
    processes
        .filter(|process| fs::read_link(process.path().join("cwd")).is_ok_and(|cwd| cwd == folder))
        .count()
}
