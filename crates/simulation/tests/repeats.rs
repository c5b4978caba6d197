//! A failure is of use only if its seed repeats it.

use std::process::Command;

/// Its last line has a digest of every packet, with its time.
fn story(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_larkwire-simulation")).args(arguments).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    // The total has the real time that it took.
    text.trim_end().rsplit_once('\n').unwrap().0.to_owned()
}

#[test]
fn a_seed_repeats_byte_for_byte_and_another_differs() {
    let mut stories = Vec::new();
    for seed in ["1", "2", "3", "4", "5", "6"] {
        let first = story(&[seed, "--story"]);
        assert!(first.lines().count() > 50, "{first}");
        assert!(first == story(&[seed, "--story"]), "seed {seed} has had two runs");
        assert!(!stories.contains(&first));
        stories.push(first);
    }
}

#[test]
fn the_log_changes_nothing() {
    let quiet = story(&["7"]);
    let logged = story(&["7", "--log", "larkwire=trace"]);
    assert!(logged.contains("larkwire_edge"));
    assert_eq!(quiet.lines().last(), logged.lines().last());
}
