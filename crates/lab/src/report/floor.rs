//! The waits that a link itself imposes, whatever the transport.

use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::{Ending, Recorder, Waits};
use crate::link::{Channel, Direction, Fate, LinkSpec};
use crate::workload::{Class, Request, Workload};

/// Enough for a steady 99.9th percentile, and few enough to take no time beside the run.
const MAX_PHONES: usize = 1_000;
/// What a packet carries beside its header, frame header and tag, and what those take.
const PACKET_BYTES: u64 = 1_400;
const PACKET_OVERHEAD: u64 = 32;
/// A well compressed header block.
const HEAD_BYTES: u64 = 20;

/// The waits of a transport that is always connected, never sends a byte too many, and loses nothing, with each
/// class of requests alone on the link and a backend that answers at once. It has only the first network.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    /// Of rides and payments.
    pub interactive_ms: Waits,
    /// Of tiles, served in the order in which they were asked for.
    pub tile_ms: Waits,
    /// Of screens of those tiles.
    #[serde(default)]
    pub screen_ms: Waits,
}

/// A phone's link, which one class of requests has to itself.
struct Lane {
    up: Channel,
    down: Channel,
    last_arrival: Instant,
}

impl Floor {
    /// The floor for the first 1,000 phones of a workload, each at its own place in the link's traces.
    pub fn of(workload: &Workload, link: &LinkSpec) -> Self {
        let lossless = Arc::new(LinkSpec {
            loss: 0.0,
            reorder: 0.0,
            queue_bytes: Some(u64::MAX),
            policer: None,
            outages: Vec::new(),
            tunnels: None,
            second: None,
            ..link.clone()
        });
        let (mut recorder, epoch) = (Recorder::default(), Instant::now());
        for phone in workload.phones().into_iter().take(MAX_PHONES) {
            let channel = |direction| Channel::new(lossless.clone(), direction, phone.into(), epoch);
            let mut lanes = [(); 2].map(|()| Lane {
                up: channel(Direction::Up),
                down: channel(Direction::Down),
                last_arrival: epoch,
            });
            let in_coverage = |at: Instant| epoch + link.next_coverage(phone.into(), at - epoch);
            for request in workload.requests(phone).filter(|request| request.class != Class::Other) {
                let lane = &mut lanes[usize::from(request.class.is_interactive())];
                recorder.due(&request);
                recorder.ended(&request, lane.exchange(&request, epoch + request.at, in_coverage));
            }
        }
        let report = recorder.report();
        let [interactive_ms, tile_ms, screen_ms] = [report.interactive_ms, report.tile_ms, report.screen_ms]
            .map(|waits| Waits { curve: Vec::new(), ..waits });
        Self { interactive_ms, tile_ms, screen_ms }
    }
}

impl Lane {
    fn exchange(
        &mut self,
        request: &Request,
        due: Instant,
        in_coverage: impl Fn(Instant) -> Instant,
    ) -> Ending {
        let asked = cross(&mut self.up, in_coverage(due), request.request_bytes);
        // A response whose turn comes after its cancellation takes nothing of the link.
        if request.cancel_after.is_none_or(|after| self.last_arrival < due + after) {
            self.last_arrival = cross(&mut self.down, in_coverage(asked), request.response_bytes);
        }
        let wait = self.last_arrival - due;
        match request.cancel_after {
            Some(after) if after <= wait => Ending::Cancelled(after),
            _ => Ending::Answered(wait),
        }
    }
}

/// When the last byte of a message arrives.
fn cross(channel: &mut Channel, now: Instant, body_bytes: u64) -> Instant {
    let bytes = HEAD_BYTES + body_bytes;
    let sizes = (0..bytes).step_by(PACKET_BYTES as usize).map(|sent| (bytes - sent).min(PACKET_BYTES));
    sizes.fold(now, |last, size| match channel.send(now, (size + PACKET_OVERHEAD) as usize).0 {
        Fate::Arrives(at) => at,
        Fate::Dropped | Fate::Lost => last,
    })
}
