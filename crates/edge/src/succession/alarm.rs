//! How `--reload` tells an edge that its settings were refused.
//!
//! Settings that cannot be read name no port, so this door is named after where they come from.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::digest::{SHA256, digest};
use tokio::time::sleep;

use super::link::{Door, Link};

/// An old edge closes this door when it has yielded, and the new one tries this often to open it.
const RETRY_GAP: Duration = Duration::from_millis(100);
const TRIES_TO_RAISE: u32 = 10;

/// Sets `larkwire_reload_failed` from another process. See [`Edge::heed`](crate::Edge::heed).
pub struct Alarm(String);

impl Alarm {
    /// That of the edge which was started from this file.
    pub fn of_file(path: &Path) -> std::io::Result<Self> {
        let hash = digest(&SHA256, std::path::absolute(path)?.as_os_str().as_encoded_bytes());
        Ok(Self(format!("alarm/{}", BASE64_STANDARD.encode(hash))))
    }

    /// That of the edge which was started with flags, on this address.
    pub fn of_flags(listen: SocketAddr) -> Self {
        Self(format!("alarm/{listen}"))
    }

    /// It does nothing if no such edge runs.
    pub async fn raise(&self) {
        for _ in 0..TRIES_TO_RAISE {
            if let Ok(Some(_)) = Link::dial(&self.0) {
                return;
            }
            sleep(RETRY_GAP).await;
        }
    }

    pub(crate) async fn listen(&self, is_in_charge: impl Fn() -> bool, on_alarm: impl Fn()) -> Infallible {
        loop {
            if is_in_charge()
                && let Ok(door) = Door::open(&self.0)
            {
                while is_in_charge() {
                    tokio::select! {
                        Ok(link) = door.accept() => {
                            if link.check_user().is_ok() {
                                on_alarm();
                            }
                        }
                        () = sleep(RETRY_GAP) => {}
                    }
                }
            }
            sleep(RETRY_GAP).await;
        }
    }
}
