//! The waits that a link itself imposes, whatever the transport.

use std::sync::Arc;
use std::time::{Duration, Instant};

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
/// class of requests alone on the link and a backend that answers at once.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    /// Of rides and payments.
    pub interactive_ms: Waits,
    /// Of tiles, served in the order in which they were asked for.
    pub tile_ms: Waits,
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
            ..link.clone()
        });
        let (mut recorder, epoch) = (Recorder::default(), Instant::now());
        for phone in workload.phones().into_iter().take(MAX_PHONES) {
            let channel = |direction| Channel::new(lossless.clone(), direction, phone.into(), epoch);
            let mut links = [(); 2].map(|()| (channel(Direction::Up), channel(Direction::Down)));
            for Request { class, at, request_bytes, response_bytes, .. } in workload.requests(phone) {
                if class == Class::Other {
                    continue;
                }
                let (up, down) = &mut links[usize::from(class.is_interactive())];
                let asked = cross(up, epoch + in_coverage(link, at), request_bytes);
                let answered = cross(down, epoch + in_coverage(link, asked - epoch), response_bytes);
                recorder.ended(class, at, Ending::Answered(answered - (epoch + at)));
            }
        }
        let report = recorder.report();
        let [interactive_ms, tile_ms] =
            [report.interactive_ms, report.tile_ms].map(|waits| Waits { curve: Vec::new(), ..waits });
        Self { interactive_ms, tile_ms }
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

/// The first time from `at` on that is in no outage.
fn in_coverage(link: &LinkSpec, mut at: Duration) -> Duration {
    while let Some(outage) =
        link.outages.iter().find(|outage| (outage.at..outage.at + outage.length).contains(&at))
    {
        at = outage.at + outage.length;
    }
    at
}
