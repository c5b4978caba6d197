//! `larkwire edge --reload`, which is what a service manager runs.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitCode, Stdio};
use std::{env, fs, io};

use anyhow::Context;
use larkwire_edge::{Config, Edge};
use nix::sys::resource::{Resource, getrlimit};

use crate::process;

/// How the names begin of the variables that the edge or its libraries read. A service manager sets others anew for each command.
const VARIABLES: [&str; 12] = [
    "HOME",
    "LARKWIRE_",
    "LOCALDOMAIN",
    "MIMALLOC_",
    "OTEL_",
    "PGPASSWORD",
    "RES_OPTIONS",
    "RUST_LOG",
    "SSL",
    "STATE_DIRECTORY",
    "TMPDIR",
    "XDG_STATE_HOME",
];

pub(crate) fn run(config: &Config, launch: Vec<u8>) -> anyhow::Result<ExitCode> {
    if process::runtime()?.block_on(Edge::ask_for_reload(config, launch))? {
        process::print("reloaded\n")?;
        return Ok(ExitCode::SUCCESS);
    }
    let mut new_edge = Command::new(env::current_exe()?)
        .args(arguments())
        .arg("--take-over")
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn()
        .context("cannot start the new edge")?;
    let mut line = String::new();
    BufReader::new(new_edge.stdout.take().expect("it is piped")).read_line(&mut line)?;
    if line.is_empty() {
        anyhow::bail!("the new edge did not start ({}), so the old one goes on", new_edge.wait()?);
    }
    process::print(format_args!("process {} has taken over, {line}", new_edge.id()))?;
    Ok(ExitCode::SUCCESS)
}

/// What tells this process from one of another program file, or with other arguments, variables or limit on open files.
///
/// If any of the `files` that the arguments name has a relative path, the working folder counts too.
pub(crate) fn launch<'a>(mut files: impl Iterator<Item = &'a Path>) -> io::Result<Vec<u8>> {
    let program = fs::metadata(env::current_exe()?)?;
    let is_read = |name: &[u8]| VARIABLES.iter().any(|start| name.starts_with(start.as_bytes()));
    let mut variables: Vec<_> = env::vars_os().filter(|(name, _)| is_read(name.as_encoded_bytes())).collect();
    variables.sort();
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let mut hasher = DefaultHasher::new();
    (program.dev(), program.ino(), arguments().collect::<Vec<_>>(), variables, most_files).hash(&mut hasher);
    if files.any(Path::is_relative) {
        let folder = fs::metadata(".")?;
        (folder.dev(), folder.ino()).hash(&mut hasher);
    }
    Ok(hasher.finish().to_be_bytes().into())
}

fn arguments() -> impl Iterator<Item = std::ffi::OsString> {
    env::args_os().skip(1).filter(|argument| argument != "--reload" && argument != "--take-over")
}
