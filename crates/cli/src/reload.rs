//! `larkwire edge --reload`, which is what a service manager runs.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, Stdio};
use std::{env, fs, io};

use anyhow::Context;
use larkwire_edge::{Config, Edge};

use crate::process;

pub(crate) fn run(config: &Config) -> anyhow::Result<ExitCode> {
    if process::runtime()?.block_on(Edge::ask_for_reload(config, launch()?))? {
        process::print("reloaded\n")?;
        return Ok(ExitCode::SUCCESS);
    }
    let mut heir = Command::new(env::current_exe()?)
        .args(arguments())
        .arg("--take-over")
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn()
        .context("cannot start the new edge")?;
    let mut line = String::new();
    BufReader::new(heir.stdout.take().expect("it is piped")).read_line(&mut line)?;
    if line.is_empty() {
        anyhow::bail!("the new edge did not start ({}), so the old one goes on", heir.wait()?);
    }
    process::print(format_args!("process {} has taken over, {line}", heir.id()))?;
    Ok(ExitCode::SUCCESS)
}

/// What tells this process from one of another program file, or with other arguments or variables.
pub(crate) fn launch() -> io::Result<Vec<u8>> {
    let program = fs::metadata(env::current_exe()?)?;
    let is_read = |name: &[u8]| name.starts_with(b"LARKWIRE_") || name == b"RUST_LOG";
    let mut variables: Vec<_> = env::vars_os().filter(|(name, _)| is_read(name.as_encoded_bytes())).collect();
    variables.sort();
    let mut hasher = DefaultHasher::new();
    (program.dev(), program.ino(), arguments().collect::<Vec<_>>(), variables).hash(&mut hasher);
    Ok(hasher.finish().to_be_bytes().into())
}

fn arguments() -> impl Iterator<Item = std::ffi::OsString> {
    env::args_os().skip(1).filter(|argument| argument != "--reload" && argument != "--take-over")
}
