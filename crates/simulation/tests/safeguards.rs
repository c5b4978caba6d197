//! A simulation that passes shows little unless it would fail. So each safeguard is taken out in turn.

use std::process::{Command, Output};

use larkwire_runtime::safeguard::Safeguard;

fn simulate(arguments: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_larkwire-simulation")).args(arguments).output().unwrap()
}

#[test]
fn some_seed_notices_each_safeguard_that_is_taken_out() {
    for safeguard in Safeguard::ALL {
        let name = format!("{safeguard:?}");
        let told = String::from_utf8(simulate(&["0..2000", "--without", &name]).stdout).unwrap();
        let failure = told.lines().find_map(|line| line.strip_prefix("seed ")?.split_once(':'));
        let (seed, what) = failure.unwrap_or_else(|| panic!("no seed misses {name}"));
        assert!(simulate(&[seed]).status.success(), "seed {seed} fails with {name} too: {what}");
        println!("without {name}, seed {seed} fails: {what}");
    }
}
