//! Reads that leave with a connection's hello.

use std::sync::{Arc, Weak};
use std::time::Duration;

use http::request::Parts;
use http::{Response, StatusCode};
use larkwire_h3::quic::EarlyData;
use larkwire_h3::{HeaderBytes, Timeouts};
use rustls::pki_types::CertificateDer;

use super::Connection;
use super::task::Shared;
use crate::controls::Controls;
use crate::driver::{Phase, Receiver};
use crate::{Body, Error, message};

/// How long a close waits for a ticket: some round trips, which leave room for losses, within these bounds.
const TICKET_WAIT: (u32, Duration, Duration) = (4, Duration::from_millis(100), Duration::from_secs(2));

/// A connection whose handshake is under way, and takes early data. It does not keep the connection open.
#[derive(Clone)]
pub(crate) struct EarlyConnection {
    shared: Weak<Shared>,
    /// Those of the server that gave the ticket. The handshake may show others, but that server then reads nothing.
    pub(crate) certificates: Arc<[CertificateDer<'static>]>,
    /// That server named itself as Larkwire.
    pub(crate) peer_is_larkwire: bool,
}

/// A read that has left as early data. Dropping it cancels the read.
pub(crate) struct EarlyRequest {
    shared: Weak<Shared>,
    receiver: Receiver,
    header_bytes: HeaderBytes,
}

impl EarlyConnection {
    /// Sends a request with no body, unless it may not go early, there is no room, or the handshake has ended.
    pub(crate) fn send(
        &self,
        head: &Parts,
        guess: Option<larkwire_h3::Guess>,
        timeouts: Timeouts,
    ) -> Option<EarlyRequest> {
        let session = self.shared.upgrade()?.session.clone();
        let fields = message::request_fields(head, Some(0)).ok()?;
        session.update(|state, now| {
            if state.wrecked || state.h3.quic().early_data() != EarlyData::Offered {
                return None;
            }
            state.h3.set_time(std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
            let intent = larkwire_h3::Intent { guess, is_alone: false };
            let sent = state.h3.start_request(now, &fields, timeouts, true, intent).ok()?;
            let receiver = Receiver::new(&session, state, sent.id);
            Some(EarlyRequest { shared: self.shared.clone(), receiver, header_bytes: sent.header_bytes })
        })
    }
}

impl Connection {
    /// Waits a little for the ticket that the next process will need. It comes a round trip after an early answer.
    pub(crate) async fn ticket_is_saved(&self) {
        let Some(resumption) = &self.0.control.resumption else { return };
        let (round_trips, shortest, longest) = TICKET_WAIT;
        let saved = self.wait_for(|state| {
            let is_over = matches!(state.phase, Phase::Closed(_)) || !resumption.awaits_a_ticket(&state.h3);
            is_over.then_some(())
        });
        _ = tokio::time::timeout((self.rtt() * round_trips).clamp(shortest, longest), saved).await;
    }

    pub(crate) fn has_offered_a_ticket(&self) -> bool {
        self.0.control.resumption.as_ref().is_some_and(|resumption| resumption.offers_ticket)
    }

    pub(crate) fn early(&self) -> Option<EarlyConnection> {
        let server = self.0.control.resumption.as_ref()?.early.as_ref()?;
        Some(EarlyConnection {
            shared: Arc::downgrade(&self.0),
            certificates: server.certificates.clone(),
            peer_is_larkwire: server.is_larkwire,
        })
    }
}

impl EarlyRequest {
    /// Whether it left on `connection`, whose server has taken its early data.
    pub(crate) fn is_open_on(&self, connection: &Connection) -> bool {
        self.shared.ptr_eq(&Arc::downgrade(&connection.0))
            && connection.inspect(|h3| h3.quic().early_data() == EarlyData::Accepted)
    }

    /// Gives `None` if the server has found it too early (RFC 8470 section 5.2).
    pub(crate) async fn response(
        self,
        head: &Parts,
        controls: &Controls,
        timeouts: Timeouts,
    ) -> Result<Option<Response<Body>>, Error> {
        let response =
            super::request::response(self.receiver, self.header_bytes, head, controls, false, timeouts)
                .await?;
        Ok((response.status() != StatusCode::TOO_EARLY).then_some(response))
    }
}
