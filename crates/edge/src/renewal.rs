//! Has an edge's certificates follow their files, with no reload.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::config::{Config, ConfigError, Fingerprint};
use crate::metrics::Setup;
use crate::running::Running;

const LOOK_EVERY: Duration = Duration::from_secs(1);

enum Finding {
    Unchanged,
    /// A tool may be in the middle of writing them.
    Changing,
    Renewed(Box<Config>),
    Unusable(ConfigError),
}

pub(crate) async fn follow(edge: Arc<Running>) {
    let mut last = None;
    let mut reported = None;
    loop {
        sleep(LOOK_EVERY).await;
        let config = edge.config.lock().clone();
        let looked_at = config.clone();
        let Ok((seen, finding)) = spawn_blocking(move || look(&looked_at, last)).await else { continue };
        last = Some(seen);
        let mut current = edge.config.lock();
        // A reload has come between, and may name other files.
        if !Arc::ptr_eq(&current, &config) {
            continue;
        }
        match finding {
            Finding::Changing => {}
            Finding::Unchanged => {
                edge.setup.lock().has_renewal_failed = false;
                reported = None;
            }
            Finding::Unusable(error) => {
                edge.setup.lock().has_renewal_failed = true;
                if reported.replace(seen) != Some(seen) {
                    tracing::error!(%error, "the certificates' files have changed and cannot be used, so the old ones stay");
                }
            }
            Finding::Renewed(renewed) => {
                install(&edge, &config, &renewed);
                *current = renewed.into();
                tracing::info!("the certificates have been renewed from their files");
            }
        }
    }
}

/// Files count once two looks in a row agree on them, and they have not changed while they were loaded.
fn look(config: &Config, last: Option<Fingerprint>) -> (Fingerprint, Finding) {
    let seen = config.fingerprint_now();
    if seen == config.fingerprint {
        return (seen, Finding::Unchanged);
    }
    if last != Some(seen) {
        return (seen, Finding::Changing);
    }
    let finding = match config.renewed() {
        _ if config.fingerprint_now() != seen => Finding::Changing,
        Ok(renewed) => Finding::Renewed(renewed.into()),
        Err(error) => Finding::Unusable(error),
    };
    (seen, finding)
}

fn install(edge: &Running, old: &Config, new: &Config) {
    edge.server.set_tls(new.tls.clone());
    if !old.pools.values().zip(new.pools.values()).all(|(old, new)| old.has_same_trust(new)) {
        edge.parts.install_routes(new);
    }
    let mut setup = edge.setup.lock();
    let has_reload_failed = setup.has_reload_failed;
    *setup = Setup::new(new);
    setup.has_reload_failed = has_reload_failed;
}
