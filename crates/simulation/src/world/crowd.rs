//! The other clients of an overloaded edge, and the check that its overload ends with them.
//!
//! They are only datagrams that lead nowhere, and hold nothing back. While they come, each datagram takes the edge time,
//! so the phones' own wait among them, and are dropped when the socket is full.

use std::cell::Cell;
use std::time::Duration;

use bytes::BytesMut;
use larkwire_runtime::net::Datagram;
use tokio::time::sleep;

use crate::draw::pick;
use crate::kernel;
use crate::story::{self, WORLD};

/// What a datagram costs meanwhile.
const COST: Duration = Duration::from_micros(400);
/// They come in bursts, so far apart.
const GAP: Duration = Duration::from_millis(50);
/// How soon after the last of them the edge must have no ration and no request waiting.
const CALM_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Crowd {
    /// When the last one ends, or has ended.
    until: Cell<Option<Duration>>,
}

impl Crowd {
    /// `send` gives the edge a datagram.
    pub(crate) async fn gather(&self, length: Duration, send: impl Fn(Datagram)) {
        let ends = kernel::elapsed() + length;
        self.until.set(self.until.get().max(Some(ends)));
        let burst = GAP.mul_f64(pick(&[0.9, 1.05, 1.5, 4.0])).div_duration_f64(COST) as usize;
        while kernel::elapsed() < ends {
            for _ in 0..burst {
                let remote = ([192, 0, 2, 1], 1).into();
                send(Datagram { remote, local_ip: None, ecn: None, payload: BytesMut::zeroed(1) });
            }
            sleep(GAP).await;
        }
    }

    /// The current process has read so many datagrams.
    pub(crate) fn charge(&self, datagrams: usize) {
        if datagrams > 0 && Some(kernel::elapsed()) < self.until.get() {
            kernel::current().work(COST * datagrams as u32);
        }
    }

    /// Takes the percentages of bulk and of interactive requests that the edge has held back, and its oldest request's wait.
    pub(crate) fn check(&self, held_back: [u16; 2], lag: Duration) {
        for (kind, _) in ["bulk", "interactive"].iter().zip(held_back).filter(|(_, percent)| *percent > 0) {
            story::count(format_args!("an edge is seen to ration {kind} requests"));
        }
        let process = kernel::current();
        let Some(until) = self.until.get() else {
            return check!(
                WORLD,
                held_back == [0, 0],
                "it holds back {held_back:?}%, and has had no overload"
            );
        };
        if kernel::elapsed() >= until.max(process.paused_until()) + CALM_WITHIN {
            check!(WORLD, held_back == [0, 0], "it still holds back {held_back:?}%, long after its overload");
            check!(
                WORLD,
                lag < Duration::from_secs(1),
                "a request has waited {lag:?}, long after its overload"
            );
        }
    }
}
