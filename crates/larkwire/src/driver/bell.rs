//! How a request tells the driver that its connection has something to send.

use std::task::Waker;

use larkwire_proto::quic::ConnectionHandle;
use parking_lot::Mutex;

/// The connections that have changed since the driver's last turn.
#[derive(Default)]
pub(super) struct Bell(Mutex<Rings>);

#[derive(Default)]
struct Rings {
    handles: Vec<ConnectionHandle>,
    driver: Option<Waker>,
}

impl Bell {
    pub(super) fn ring(&self, handle: ConnectionHandle) {
        let mut rings = self.0.lock();
        rings.handles.push(handle);
        let driver = rings.driver.take();
        drop(rings);
        if let Some(driver) = driver {
            driver.wake();
        }
    }

    /// Names those who rang. The next ring wakes `driver`.
    pub(super) fn answer(&self, driver: &Waker, rang: impl FnMut(ConnectionHandle)) {
        let mut rings = self.0.lock();
        rings.handles.drain(..).for_each(rang);
        rings.driver.get_or_insert_with(|| driver.clone());
    }
}
