//! The peer's side of multipath (RFC 10069).

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use super::keyholder::{Draft, PATH_MARK};
use super::wire::{Frame, Space};
use super::{Rig, new_id};

/// One of the engine's own addresses.
pub(crate) fn local_ip(host: u8) -> IpAddr {
    [198, 51, 100, host].into()
}

/// The peer's ID of that number for a path.
pub(crate) fn new_path_id(path: u64, sequence: u64, retire_prior_to: u64) -> Frame {
    if path == 0 {
        return new_id(sequence, retire_prior_to).on_path(0);
    }
    let id = [&PATH_MARK[..], &(path as u16).to_be_bytes(), &(sequence as u16).to_be_bytes()].concat();
    let token = id.repeat(2).try_into().unwrap();
    Frame::NewConnectionId { sequence, retire_prior_to, id, token }.on_path(path)
}

impl Rig {
    /// The peer's next packet on a path, if the engine has issued an ID for that.
    pub(crate) fn draft_on(&mut self, path: u64, frames: impl Into<Vec<Frame>>) -> Option<Draft> {
        if path == 0 {
            return Some(self.peer.draft(Space::Data, frames));
        }
        let destination = self.monitor.path_ids.get(&(path, 0))?.clone();
        let first_paths = self.peer.draft(Space::Data, frames);
        self.peer.levels[Space::Data as usize].next_number -= 1;
        let level = self.peer.further_paths.entry(path).or_default();
        level.next_number += 1;
        Some(Draft { path, number: level.next_number - 1, destination, ..first_paths })
    }

    /// Returns whether the engine found the packet genuine and new.
    pub(crate) fn send_on(&mut self, path: u64, from: SocketAddr, frames: impl Into<Vec<Frame>>) -> bool {
        let Some(draft) = self.draft_on(path, frames) else { return false };
        let packet = self.seal(&draft);
        self.deliver(from, &packet)
    }

    /// A PATH_ACK frame for all that has come on a path.
    pub(crate) fn ack_of_path(&self, path: u64) -> Option<Frame> {
        let level = if path == 0 {
            &self.peer.levels[Space::Data as usize]
        } else {
            self.peer.further_paths.get(&path)?
        };
        (!level.received.is_empty()).then(|| Frame::ack_of(level.received.iter().copied()).on_path(path))
    }

    /// Acknowledges the engine's latest packets and meets their challenges, each on its own path.
    pub(crate) fn answer_on_every_path(&mut self) {
        let mut answers: BTreeMap<u64, (SocketAddr, Vec<Frame>)> = BTreeMap::new();
        for packet in self.packets.iter().rev().take(32).filter(|packet| packet.space == Space::Data) {
            let (_, frames) = answers.entry(packet.path).or_insert((packet.sent.destination, Vec::new()));
            frames.extend(packet.frames.iter().filter_map(|frame| match frame {
                Frame::PathChallenge(data) => Some(Frame::PathResponse(*data)),
                _ => None,
            }));
        }
        for (path, (from, mut frames)) in answers {
            frames.extend(self.ack_of_path(path));
            self.send_on(path, from, frames);
        }
    }
}
