//! Tells systemd which process is the edge, and that it runs (sd_notify(3)). Under no such manager it does nothing.

use std::convert::Infallible;
use std::time::Duration;

use larkwire_edge::Edge;
use sd_notify::NotifyState::{MainPid, Ready, Watchdog};

/// Well within the unit's `WatchdogSec`.
const PULSE_GAP: Duration = Duration::from_millis(500);

pub(crate) async fn report(edge: &Edge) -> Infallible {
    notify(&[MainPid(std::process::id()), Ready]);
    let pulse = async {
        loop {
            edge.visit_workers().await;
            notify(&[Watchdog]);
            tokio::time::sleep(PULSE_GAP).await;
        }
    };
    // The new edge names itself too, but it may hang before that.
    let new_edge = tokio::select! {
        biased;
        new_edge = edge.yielded() => new_edge,
        never = pulse => never,
    };
    if let Some(process) = new_edge {
        notify(&[MainPid(process), Watchdog]);
    }
    std::future::pending().await
}

fn notify(states: &[sd_notify::NotifyState<'_>]) {
    if let Err(error) = sd_notify::notify(states) {
        tracing::debug!(%error, "cannot notify the service manager");
    }
}
