//! A dial that requests wait for: it repeats its hello, and invites their reads as early data.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::navigator::{Haste, Target};
use crate::connection::EarlyConnection;
use crate::{ConnectOptions, Connection, Error};

/// A route's dial that takes early data, while there is one.
#[derive(Default)]
pub(super) struct EarlyDial {
    current: Mutex<Option<(Target, EarlyConnection)>>,
    begun: Notify,
    /// The app waits for a link. A standby's dial, or one to a nearer edge, is in no hurry.
    is_awaited: AtomicBool,
}

/// Dropping it ends the invitation.
struct Invitation<'a>(&'a EarlyDial);

impl EarlyDial {
    /// Dials with early data, unless another dial has it, or a failure has made this one urgent: its edge may then
    /// have restarted, and only the other kind of ticket would resume there.
    pub(super) async fn connect(
        &self,
        target: &Target,
        name: &str,
        options: &ConnectOptions,
        haste: Haste,
    ) -> Result<Connection, Error> {
        let quic = &options.protocol.quic;
        // Requests that have just been given a link still count as waiting.
        let is_awaited = haste != Haste::Leisurely && self.is_awaited.load(Relaxed);
        let wants_early =
            is_awaited && quic.early_data && !quic.urgent_handshake && self.current.lock().is_none();
        let connection = Connection::start(target.address, name, options, wants_early)?;
        if is_awaited {
            connection.hurry();
        } else if haste == Haste::Leisurely {
            connection.ease();
        }
        let _invitation = connection.early().map(|early| self.invite(target.clone(), early));
        connection.established(name, options).await
    }

    pub(super) fn set_awaited(&self, is_awaited: bool) {
        self.is_awaited.store(is_awaited, Relaxed);
    }

    fn invite(&self, target: Target, connection: EarlyConnection) -> Invitation<'_> {
        *self.current.lock() = Some((target, connection));
        self.begun.notify_waiters();
        Invitation(self)
    }

    pub(super) async fn invitation(&self) -> (Target, EarlyConnection) {
        loop {
            let begun = self.begun.notified();
            if let Some(current) = self.current.lock().clone() {
                return current;
            }
            begun.await;
        }
    }
}

impl Drop for Invitation<'_> {
    fn drop(&mut self) {
        *self.0.current.lock() = None;
    }
}
