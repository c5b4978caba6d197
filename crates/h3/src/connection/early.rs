//! Requests in early data (RFC 9114 sections 7.2.4.2 and 10.9, RFC 8470).
//!
//! Whoever copies a client's first packets can send them again, but cannot finish their handshake. So until that has
//! ended, a client sends and a server delivers only what may run twice: a read that is a GET or HEAD, with no body.

use std::time::Instant;

use super::our_streams::OurStreams;
use super::{Connection, Event};
use crate::error::{Cause, Code, ConnectionError, Failure, SendError};
use crate::profile::Profile;
use crate::quic::{self, Dir, EarlyData};
use crate::settings::{EarlySettings, Settings};
use crate::{Field, qpack};

/// How many decoded heads may wait for the handshake. A few bytes can decode to a whole list, so the rest stay unread.
const HELD_HEADS: usize = 4;

#[derive(Default)]
pub(super) struct Early {
    /// What a client's early requests rely on, until they are rejected or the server's SETTINGS come.
    remembered: Option<EarlySettings>,
    /// For the encoder that replaces a rejected one.
    pub(super) minter: Option<qpack::Minter>,
    /// How many streams the early requests took. After a rejection, how many of their IDs have yet to be used up.
    streams: u64,
    has_started_afresh: bool,
    /// A server's [`Event::Head`]s that wait for the handshake.
    held: Vec<Event>,
}

impl Early {
    pub(super) fn held_bytes(&self) -> usize {
        let bytes = |event: &Event| match event {
            Event::Head { fields, .. } => fields.iter().map(|field| field.size() + size_of::<Field>()).sum(),
            _ => 0,
        };
        self.held.iter().map(bytes).sum()
    }
}

impl Connection {
    /// What a client must keep with this connection's tickets, to [`send_early`](Self::send_early) on the next.
    ///
    /// There is nothing before SETTINGS, or once a 0.5.0 edge has stopped or restarted, since it then forgets its tickets.
    pub fn early_settings(&self) -> Option<EarlySettings> {
        let settings = self.peer_settings.as_ref()?;
        let is_reset = self.closed == Some(ConnectionError::Transport(quic::ConnectionError::Reset));
        let forgets = settings.decoder_limits().compact && !self.quic.has_portable_tickets();
        if forgets && (is_reset || self.control.has_goaway() || self.is_asked_to_redial()) {
            return None;
        }
        Some(settings.for_early_data())
    }

    /// Lets a new client send reads before [`Event::Connected`], and says whether its ticket allows that.
    ///
    /// Any other request meets [`SendError::Blocked`] until then. If the server turns early data down, each such read
    /// fails with [`Cause::EarlyDataRejected`], and can be sent again on this connection.
    pub fn send_early(&mut self, now: Instant, remembered: EarlySettings) -> bool {
        if self.quic.early_data() != EarlyData::Offered {
            return false;
        }
        self.early.remembered = Some(remembered);
        self.encode_for(remembered);
        self.advance(now);
        true
    }

    /// Whether a client's request may have a stream now, as far as early data goes. It is whole if `end`.
    pub(super) fn check_early(
        &mut self,
        profile: Profile,
        fields: &[Field],
        end: bool,
    ) -> Result<(), SendError> {
        match self.quic.early_data() {
            EarlyData::Unused | EarlyData::Accepted => Ok(()),
            EarlyData::Offered => {
                let size: usize = fields.iter().map(Field::size).sum();
                let fits = self.early.remembered.is_some_and(|it| size <= it.limits.section_bytes);
                if profile.may_go_early() && end && fits { Ok(()) } else { Err(SendError::Blocked) }
            }
            EarlyData::Rejected => self.use_up_rejected_ids(),
        }
    }

    pub(super) fn count_early_stream(&mut self) {
        if self.quic.early_data() == EarlyData::Offered {
            self.early.streams += 1;
        }
    }

    /// Acts on the end of the handshake, before any event that followed it.
    pub(super) fn settle_early_data(&mut self) {
        if self.quic.early_data() == EarlyData::Rejected && !self.early.has_started_afresh {
            self.start_afresh();
        }
        if !self.early.held.is_empty() && !self.is_reading_early() {
            for event in std::mem::take(&mut self.early.held) {
                if matches!(event, Event::Head { id, .. } if self.requests.contains_key(&id)) {
                    self.events.push_back(event);
                }
            }
        }
    }

    /// A server that has taken early data must keep to the settings that it relied on.
    pub(super) fn check_remembered(&mut self, settings: &Settings) -> Result<(), ConnectionError> {
        self.early.remembered.take().map_or(Ok(()), |remembered| settings.check_against(remembered))
    }

    /// Whether this is a server whose requests so far may be a replay. A handshake that fails leaves them so for good.
    pub fn is_reading_early(&self) -> bool {
        self.is_server() && !self.quic.is_confirmed()
    }

    /// Hands a message's head to the application, now or at the handshake's end.
    pub(super) fn deliver_head(&mut self, event: Event) {
        let is_harmless =
            || matches!(&event, Event::Head { profile, end: true, .. } if profile.may_go_early());
        if self.is_reading_early() && !is_harmless() {
            self.early.held.push(event);
        } else {
            self.events.push_back(event);
        }
    }

    /// Applications go by a client's address, so with no token to prove it even a read waits for the handshake.
    pub(super) fn leaves_heads_unread(&self) -> bool {
        self.is_reading_early() && (!self.quic.is_address_validated() || self.early.held.len() >= HELD_HEADS)
    }

    /// QUIC has dropped every stream, so the server knows nothing of our SETTINGS, inserts or requests.
    fn start_afresh(&mut self) {
        for id in self.request_ids() {
            // It was turned down here, but a copy may have been read before.
            self.fail(id, Code::REQUEST_CANCELLED, Failure::unknown(Cause::EarlyDataRejected));
        }
        self.early.has_started_afresh = true;
        self.early.remembered = None;
        self.encoder = self.config.encoder();
        if let Some(minter) = self.early.minter.take() {
            self.encoder.set_minter(minter);
        }
        self.decoder = qpack::Decoder::new(self.config.headers);
        self.ours = OurStreams::new(&Settings::ours(&self.config, self.quic.takes_parity()));
        self.unacknowledged_since = None;
    }

    /// The application may still name a rejected request, as to cancel it, so no other request may get its ID.
    fn use_up_rejected_ids(&mut self) -> Result<(), SendError> {
        while self.early.streams > 0 {
            let id = self.quic.open(Dir::Bi).ok_or(SendError::Blocked)?;
            self.quic.reset(id, Code::REQUEST_CANCELLED.into());
            self.quic.stop(id, Code::REQUEST_CANCELLED.into());
            self.early.streams -= 1;
        }
        Ok(())
    }
}
