//! The 1-RTT packets that await a verdict, and what each carried.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Instant;

use super::congestion::Sent;
use super::repair::CopyId;
use super::wire::frame::Piece;
use crate::cache::prefetch_queue;

/// Ack-eliciting packets that are neither acknowledged nor declared lost, in order of number.
#[derive(Default)]
pub(super) struct Flight {
    packets: VecDeque<(u64, Sent)>,
    cargo: VecDeque<(u64, Cargo)>,
    bytes: u64,
    /// Packets that noq has declared lost, but that may only have been overtaken.
    suspects: VecDeque<(u64, Sent)>,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Cargo {
    /// A STREAM frame that noq wrote, and will write again if the packet is lost.
    Stream(Piece),
    /// A frame that repair is watching, or a copy of it.
    Watched(CopyId),
}

impl Flight {
    pub(super) fn prefetch(&self) {
        prefetch_queue(&self.packets);
        prefetch_queue(&self.cargo);
        prefetch_queue(&self.suspects);
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn oldest(&self) -> Option<&Sent> {
        self.packets.front().map(|(_, sent)| sent)
    }

    pub(super) fn get(&self, number: u64) -> Option<&Sent> {
        self.packets.range(span(&self.packets, &(number..=number))).next().map(|(_, sent)| sent)
    }

    pub(super) fn push(&mut self, number: u64, mut sent: Sent) {
        self.bytes += u64::from(sent.size);
        if let Some((last, before)) = self.packets.back_mut()
            && *last + 1 == number
        {
            before.precede(&mut sent);
        }
        self.packets.push_back((number, sent));
    }

    pub(super) fn load(&mut self, number: u64, cargo: Cargo) {
        self.cargo.push_back((number, cargo));
    }

    pub(super) fn take_packets(
        &mut self,
        numbers: &RangeInclusive<u64>,
    ) -> impl Iterator<Item = (u64, Sent)> {
        let bytes = &mut self.bytes;
        self.packets.drain(span(&self.packets, numbers)).inspect(|(_, sent)| *bytes -= u64::from(sent.size))
    }

    /// Takes a packet out of flight, as noq has given up on it.
    pub(super) fn suspect(&mut self, number: u64) {
        let packet = self.take_packets(&(number..=number)).last();
        self.suspects.extend(packet);
    }

    pub(super) fn take_suspects(&mut self, numbers: &RangeInclusive<u64>) -> impl Iterator<Item = Sent> {
        self.suspects.drain(span(&self.suspects, numbers)).map(|(_, sent)| sent)
    }

    /// The next suspect that was sent before `time`.
    pub(super) fn convict(&mut self, time: Instant) -> Option<(u64, Sent)> {
        self.suspects.pop_front_if(|(_, sent)| sent.at <= time)
    }

    /// The lowest number whose acknowledgement would be news.
    pub(super) fn first_open(&self) -> Option<u64> {
        self.suspects.front().into_iter().chain(self.packets.front()).map(|(number, _)| *number).min()
    }

    pub(super) fn take_cargo(&mut self, numbers: &RangeInclusive<u64>) -> impl Iterator<Item = Cargo> {
        self.cargo.drain(span(&self.cargo, numbers)).map(|(_, cargo)| cargo)
    }

    /// The stream pieces that noq wrote, newest first, each with the number of its packet.
    pub(super) fn pieces(&self) -> impl Iterator<Item = (u64, Piece)> {
        self.cargo.iter().rev().filter_map(|(number, cargo)| match cargo {
            Cargo::Stream(piece) => Some((*number, *piece)),
            Cargo::Watched(_) => None,
        })
    }

    /// Gives back the room that a burst took, since most connections are idle most of the time.
    pub(super) fn shrink(&mut self) {
        self.packets.shrink_to_fit();
        self.cargo.shrink_to_fit();
        self.suspects.shrink_to_fit();
    }
}

fn span<T>(entries: &VecDeque<(u64, T)>, numbers: &RangeInclusive<u64>) -> std::ops::Range<usize> {
    let start = entries.partition_point(|(number, _)| number < numbers.start());
    start..start + entries.range(start..).take_while(|(number, _)| number <= numbers.end()).count()
}
