//! 0-RTT datagrams whose connection has yet to begin (RFC 9000 section 5.2.2).
//!
//! Their hello waits for its turn, or was lost and is about to be repeated. Nothing shows that they are genuine, so all
//! share one short ring. A flood only pushes them out, and their clients then send them again.

use std::collections::VecDeque;

use crate::cid::ConnectionId;
use crate::ecn::EcnCodepoint;
use crate::path::FourTuple;

const MAX_DATAGRAMS: usize = 128;
const MAX_DATAGRAM_BYTES: usize = 1500;

#[derive(Default)]
pub(super) struct Forerunners(VecDeque<Forerunner>);

struct Forerunner {
    destination: ConnectionId,
    path: FourTuple,
    ecn: Option<EcnCodepoint>,
    bytes: Vec<u8>,
}

impl Forerunners {
    pub(super) fn keep(
        &mut self,
        destination: ConnectionId,
        path: FourTuple,
        ecn: Option<EcnCodepoint>,
        datagram: &[u8],
    ) {
        if datagram.len() > MAX_DATAGRAM_BYTES {
            return;
        }
        if self.0.len() == MAX_DATAGRAMS {
            self.0.pop_front();
        }
        self.0.push_back(Forerunner { destination, path, ecn, bytes: datagram.to_vec() });
    }

    /// Hands over those of one attempt to connect, in the order in which they came.
    pub(super) fn take(
        &mut self,
        destination: ConnectionId,
        path: FourTuple,
        mut take: impl FnMut(Option<EcnCodepoint>, &mut [u8]),
    ) {
        self.0.retain_mut(|kept| {
            let is_its = kept.destination == destination && kept.path.has_same_remote(&path);
            if is_its {
                take(kept.ecn, &mut kept.bytes);
            }
            !is_its
        });
    }
}
