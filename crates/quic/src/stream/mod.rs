//! A connection's streams (RFC 9000 sections 2 to 4).
//!
//! This file opens and closes them. [`receive`] and [`send`] are their two halves, [`room`] shares the send buffer
//! among writers, [`transmit`] chooses the data for a packet, and [`control`] writes the other frames.

mod assembler;
mod control;
mod event;
mod memory;
mod receipt;
mod receive;
mod room;
mod send;
mod send_buffer;
mod table;
mod transmit;

use std::collections::VecDeque;

pub(crate) use self::assembler::{Assembler, TooFragmented};
pub use self::event::StreamEvent;
pub(crate) use self::receipt::Follower;
pub use self::receipt::Receipt;
pub use self::receive::ReadError;
use self::receive::RecvStream;
use self::room::Writers;
use self::send::SendStream;
pub use self::send::{Backlog, WriteError};
pub(crate) use self::send_buffer::SendBuffer;
use self::table::{Stream, Table};
use self::transmit::Schedule;
use crate::config::Config;
use crate::error::{TransportError, TransportErrorCode as Code, ensure};
use crate::flow_control::{ReceiveWindow, StreamCredit};
use crate::frame::{Pending, StreamControl};
use crate::stream_id::{Dir, Half, Side, StreamId};
use crate::time::Time;
use crate::transport_parameters::TransportParameters;

/// The most memory that an open stream takes, apart from its data.
pub const STREAM_STATE_BYTES: usize = size_of::<SendStream>() + size_of::<RecvStream>() + 512;

/// One request, and HTTP/3's own streams. Its first credit may not fill a link, so it gets more as it opens.
const FEW_STREAMS: usize = 7;

#[derive(Debug)]
pub(crate) struct Streams {
    side: Side,
    table: Table,
    schedule: Schedule,
    control: Pending<StreamControl>,
    events: VecDeque<StreamEvent>,
    /// By direction: the peer has opened streams that no event has told of.
    newly_opened: [bool; 2],
    writers: Writers,
    window: ReceiveWindow,
    /// By direction.
    theirs: [StreamCredit; 2],
    ours: [Allowance; 2],
    /// The credit that a stream starts with: one that the peer opens, and one that we open, by direction.
    first_credit: (u64, [u64; 2]),
    /// How many sending halves there are.
    sending: usize,
}

/// How many streams of one direction we have opened, and may open.
#[derive(Debug, Default)]
struct Allowance {
    opened: u64,
    limit: u64,
    first_limit: u64,
    /// The application waits for the limit to rise.
    blocked: bool,
    /// A [`StreamEvent::Available`] is waiting to be polled.
    has_event: bool,
}

impl Streams {
    pub(crate) fn new(side: Side, config: &Config) -> Self {
        Self {
            side,
            table: Table::default(),
            schedule: Schedule::default(),
            control: Pending::default(),
            events: VecDeque::new(),
            newly_opened: [false; 2],
            writers: Writers::new(config.send_buffer.into()),
            window: ReceiveWindow::new(config),
            theirs: [config.bidi_streams, config.uni_streams].map(StreamCredit::new),
            ours: Default::default(),
            first_credit: (0, [0; 2]),
            sending: 0,
        }
    }

    pub(crate) fn on_peer_parameters(&mut self, peer: &TransportParameters) {
        self.first_credit = (
            peer.initial_max_stream_data_bidi_local,
            [peer.initial_max_stream_data_bidi_remote, peer.initial_max_stream_data_uni],
        );
        self.writers.on_initial_max_data(peer.initial_max_data);
        for (dir, limit) in
            [(Dir::Bi, peer.initial_max_streams_bidi), (Dir::Uni, peer.initial_max_streams_uni)]
        {
            self.ours[dir as usize].first_limit = limit;
            self.on_max_streams(dir, limit);
        }
    }

    #[inline]
    pub(crate) fn poll(&mut self) -> Option<StreamEvent> {
        if let Some(dir) = [Dir::Uni, Dir::Bi].into_iter().find(|dir| self.newly_opened[*dir as usize]) {
            self.newly_opened[dir as usize] = false;
            return Some(StreamEvent::Opened { dir });
        }
        while let Some(event) = self.events.pop_front() {
            if let StreamEvent::Available { dir } = event {
                self.ours[dir as usize].has_event = false;
            }
            let StreamEvent::Readable { id } = event else { return Some(event) };
            if let Some(stream) = self.table.recv_mut(id) {
                stream.has_event = false;
                return Some(event);
            }
        }
        self.poll_writable().map(|id| StreamEvent::Writable { id })
    }

    pub(crate) fn open(&mut self, now: Time, dir: Dir) -> Option<StreamId> {
        let ours = &mut self.ours[dir as usize];
        if ours.opened >= ours.limit {
            if !std::mem::replace(&mut ours.blocked, true) {
                self.control.push(StreamControl::StreamsBlocked(dir));
            }
            return None;
        }
        let id = StreamId::new(self.side, dir, ours.opened);
        ours.opened += 1;
        self.insert(now, id);
        if dir == Dir::Bi && self.table.len() <= FEW_STREAMS {
            self.widen(id);
        }
        Some(id)
    }

    pub(crate) fn accept(&mut self, dir: Dir) -> Option<StreamId> {
        let theirs = &mut self.theirs[dir as usize];
        (theirs.accepted < theirs.opened).then(|| {
            theirs.accepted += 1;
            StreamId::new(self.side.peer(), dir, theirs.accepted - 1)
        })
    }

    /// How many more bidirectional streams the peer allows now, and how many it did at first.
    pub(crate) fn bidi_streams_left(&self) -> (u64, u64) {
        let ours = &self.ours[Dir::Bi as usize];
        (ours.limit - ours.opened, ours.first_limit)
    }

    pub(crate) fn on_max_streams(&mut self, dir: Dir, limit: u64) {
        let ours = &mut self.ours[dir as usize];
        if limit > ours.limit {
            (ours.limit, ours.blocked) = (limit, false);
            if !std::mem::replace(&mut ours.has_event, true) {
                self.events.push_back(StreamEvent::Available { dir });
            }
        }
    }

    /// How many bidirectional streams the peer has ever opened.
    pub(crate) fn opened_by_peer(&self) -> u64 {
        self.theirs[Dir::Bi as usize].opened
    }

    pub(crate) fn prefetch(&self) {
        self.table.prefetch();
    }

    pub(crate) fn len(&self) -> usize {
        self.table.len()
    }

    pub(crate) fn sending(&self) -> usize {
        self.sending
    }

    pub(crate) fn window(&self) -> &ReceiveWindow {
        &self.window
    }

    pub(crate) fn change_window(&mut self, change: impl FnOnce(&mut ReceiveWindow)) {
        change(&mut self.window);
        self.renew_window();
    }

    /// Gives back the room that a burst took.
    pub(crate) fn shrink(&mut self) {
        self.table.shrink();
        self.schedule.queue.shrink();
        self.events.shrink_to(8);
    }

    /// Gives back all room that is not in use.
    pub(crate) fn rest(&mut self) {
        self.table.rest();
        self.schedule.rest();
        self.writers.rest();
        self.control.shrink_to_fit();
        self.events.shrink_to_fit();
    }

    /// Checks that the peer may speak of one half of a stream, and opens that stream and those before it if they are
    /// the peer's (RFC 9000 sections 3.2 and 19.8).
    #[inline]
    fn admit(&mut self, now: Time, id: StreamId, half: Half) -> Result<(), TransportError> {
        let (dir, is_ours) = (id.dir(), id.initiator() == self.side);
        let exists = dir == Dir::Bi || is_ours == (half == Half::Sending);
        ensure(exists, Code::STREAM_STATE_ERROR, "a frame goes against its stream's direction")?;
        if is_ours {
            let is_open = id.index() < self.ours[dir as usize].opened;
            return ensure(
                is_open,
                Code::STREAM_STATE_ERROR,
                "a frame names a stream that we have not opened",
            );
        }
        self.theirs[dir as usize].check(id.index())?;
        while let opened = self.theirs[dir as usize].opened
            && opened <= id.index()
        {
            self.insert(now, StreamId::new(id.initiator(), dir, opened));
            (self.theirs[dir as usize].opened, self.newly_opened[dir as usize]) = (opened + 1, true);
            self.renew_streams(dir);
        }
        Ok(())
    }

    fn insert(&mut self, now: Time, id: StreamId) {
        let (is_ours, is_bidi) = (id.initiator() == self.side, id.dir() == Dir::Bi);
        let credit = if is_ours { self.first_credit.1[id.dir() as usize] } else { self.first_credit.0 };
        let Schedule { waves, queue, .. } = &mut self.schedule;
        let send = (is_ours || is_bidi)
            .then(|| Box::new(SendStream::new(credit, waves.join(now, queue.oldest_wave()))));
        let recv =
            (!is_ours || is_bidi).then(|| Box::new(RecvStream::new(self.window.first_stream_credit())));
        self.sending += usize::from(send.is_some());
        self.table.insert(id, Stream { send, recv, acked_at: crate::time::Time::START });
    }

    fn close(&mut self, id: StreamId, half: Half) {
        let Some(stream) = self.table.get_mut(id) else { return };
        match half {
            Half::Sending => self.sending -= usize::from(stream.send.take().is_some()),
            Half::Receiving => {
                if let Some(mut half) = stream.recv.take() {
                    half.repay(&mut self.window);
                }
            }
        }
        if self.table.remove_if_over(id) && id.initiator() != self.side {
            self.theirs[id.dir() as usize].on_closed();
            self.renew_streams(id.dir());
        }
    }

    #[inline]
    fn renew_window(&mut self) {
        if self.window.needs_update() {
            self.control.push(StreamControl::MaxData);
        }
    }

    fn renew_streams(&mut self, dir: Dir) {
        if self.theirs[dir as usize].needs_update() {
            self.control.push(StreamControl::MaxStreams(dir));
        }
    }
}
