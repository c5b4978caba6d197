//! The first process of a container. The kernel ends all others with it, so it cannot be an edge, which exits after a
//! take-over. It starts one, passes signals to whichever serves, and exits after the last.

use std::env;
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::Context;
use larkwire_edge::{Config, Edge};
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use tokio::signal::unix::{SignalKind, signal};

/// No signal tells of a take-over, or of the exit of an edge that was started from outside the container.
const LOOK_GAP: Duration = Duration::from_millis(250);
const RESTART_PAUSE: Duration = Duration::from_secs(1);

pub(crate) fn is_first_process() -> bool {
    std::process::id() == 1
}

pub(crate) async fn keep_alive(config: &Config) -> anyhow::Result<ExitCode> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1));
    let mut start =
        || command.spawn().map(|edge| Pid::from_raw(edge.id() as i32)).context("cannot start the edge");
    let mut edge = start()?;
    let mut code = None;
    let mut last_on_port = None;
    let mut is_stopping = false;
    loop {
        let signal = tokio::select! {
            _ = interrupt.recv() => Some(Signal::SIGINT),
            _ = terminate.recv() => Some(Signal::SIGTERM),
            _ = hangup.recv() => Some(Signal::SIGHUP),
            () = tokio::time::sleep(LOOK_GAP) => None,
        };
        let has_children = loop {
            match waitpid(None, Some(WaitPidFlag::WNOHANG)) {
                Ok(WaitStatus::Exited(process, status)) if process == edge => code = Some(status as u8),
                Ok(WaitStatus::Signaled(process, signal, _)) if process == edge => {
                    code = Some(128 + signal as u8)
                }
                Ok(WaitStatus::StillAlive) => break true,
                Err(Errno::ECHILD) => break false,
                _ => {}
            }
        };
        if let Some(latest) = Edge::process_on(config)
            && last_on_port.replace(latest) != Some(latest)
        {
            edge = Pid::from_raw(latest as i32);
            code = None;
        }
        is_stopping |= matches!(signal, Some(Signal::SIGINT | Signal::SIGTERM));
        if lives(edge) {
            _ = signal.map(|signal| kill(edge, signal));
        } else if has_children && !is_stopping && code != Some(0) {
            // An old edge may still be finishing its work, which the container's end would cut.
            tokio::time::sleep(RESTART_PAUSE).await;
            edge = start()?;
            code = None;
        } else {
            return Ok(ExitCode::from(code.unwrap_or((!is_stopping).into())));
        }
    }
}

fn lives(process: Pid) -> bool {
    kill(process, None) != Err(Errno::ESRCH)
}
