//! HTTP/3 on one TQUIC connection, at either end, in whole messages.

use std::collections::HashMap;

use bytes::{Buf, Bytes};
use tokio::sync::oneshot;
use tquic::Connection;
use tquic::h3::connection::{Http3Connection, Http3Priority};
use tquic::h3::{Header, Http3Config, Http3Error, Http3Event, NameValue};

/// A request or a response that has arrived.
#[derive(Default)]
pub(crate) struct Message {
    head: Vec<Header>,
    body: Vec<u8>,
}

pub(crate) struct Outgoing {
    pub(crate) head: Option<Vec<Header>>,
    pub(crate) body: Bytes,
    pub(crate) urgency: u8,
    /// Whether it may go before the handshake has ended.
    pub(crate) may_go_early: bool,
    /// The stream of a response. A request has none until its head is written.
    pub(crate) stream: Option<u64>,
    /// Where a request's response goes.
    pub(crate) reply: Option<oneshot::Sender<Message>>,
}

#[derive(Default)]
pub(crate) struct Session {
    pub(crate) unsent: Vec<Outgoing>,
    h3: Option<Http3Connection>,
    arriving: HashMap<u64, Message>,
    replies: HashMap<u64, oneshot::Sender<Message>>,
}

impl Message {
    pub(crate) fn into_request(self) -> http::Result<http::Request<Bytes>> {
        compare::fields::to_request(self.head.iter().map(|field| (field.name(), field.value())), self.body)
    }

    pub(crate) fn into_response(self) -> http::Result<http::Response<Vec<u8>>> {
        compare::fields::to_response(self.head.iter().map(|field| (field.name(), field.value())), self.body)
    }
}

impl Session {
    /// Reads and writes what it can. Each whole request goes to `on_request`.
    pub(crate) fn advance(
        &mut self,
        quic: &mut Connection,
        mut on_request: impl FnMut(u64, Message),
    ) -> anyhow::Result<()> {
        if quic.is_closing() || quic.is_draining() || !(quic.is_established() || quic.is_in_early_data()) {
            return Ok(());
        }
        let mut h3 = match self.h3.take() {
            Some(h3) => h3,
            None => Http3Connection::new_with_quic_conn(quic, &Http3Config::new()?)?,
        };
        self.read(&mut h3, quic, &mut on_request)?;
        for (stream, _) in self.replies.extract_if(|_, reply| reply.is_closed()) {
            self.arriving.remove(&stream);
            h3.stream_close(quic, stream)?;
        }
        self.unsent.retain(|message| !message.reply.as_ref().is_some_and(oneshot::Sender::is_closed));
        self.unsent.sort_by_key(|message| message.urgency);
        for mut message in std::mem::take(&mut self.unsent) {
            // Any other error says that the request was cancelled, or that the connection has failed.
            if let Err(
                Http3Error::Done
                | Http3Error::NoError
                | Http3Error::StreamBlocked
                | Http3Error::TransportError(tquic::Error::StreamLimitError),
            ) = self.write(&mut h3, quic, &mut message)
            {
                self.unsent.push(message);
            }
        }
        self.h3 = Some(h3);
        Ok(())
    }

    fn read(
        &mut self,
        h3: &mut Http3Connection,
        quic: &mut Connection,
        on_request: &mut impl FnMut(u64, Message),
    ) -> Result<(), Http3Error> {
        let mut chunk = [0; 16 << 10];
        loop {
            match h3.poll(quic) {
                Ok((stream, Http3Event::Headers { headers, .. })) => {
                    self.arriving.entry(stream).or_default().head = headers
                }
                Ok((stream, Http3Event::Data)) => {
                    while let Ok(length) = h3.recv_body(quic, stream, &mut chunk) {
                        self.arriving.entry(stream).or_default().body.extend_from_slice(&chunk[..length]);
                    }
                }
                Ok((stream, Http3Event::Finished)) => {
                    let Some(message) = self.arriving.remove(&stream) else { continue };
                    match self.replies.remove(&stream) {
                        Some(reply) => drop(reply.send(message)),
                        None => on_request(stream, message),
                    }
                }
                Ok((stream, Http3Event::Reset(_))) => {
                    drop((self.arriving.remove(&stream), self.replies.remove(&stream)))
                }
                Ok(_) => {}
                Err(Http3Error::Done) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    fn write(
        &mut self,
        h3: &mut Http3Connection,
        quic: &mut Connection,
        message: &mut Outgoing,
    ) -> Result<(), Http3Error> {
        if !message.may_go_early && !quic.is_established() {
            return Err(Http3Error::Done);
        }
        let priority = Http3Priority::new(message.urgency, false);
        let stream = match message.stream {
            Some(stream) => stream,
            None => *message.stream.insert(h3.stream_new_with_priority(quic, &priority)?),
        };
        self.replies.extend(message.reply.take().map(|reply| (stream, reply)));
        // TQUIC keeps a head that is blocked, and sends it with the body.
        if let Some(head) = message.head.take() {
            h3.stream_set_priority(quic, stream, &priority)?;
            h3.send_headers(quic, stream, &head, message.body.is_empty())?;
            if message.body.is_empty() {
                return Ok(());
            }
        }
        loop {
            let written = h3.send_body(quic, stream, message.body.clone(), true)?;
            message.body.advance(written);
            if message.body.is_empty() {
                return Ok(());
            }
        }
    }
}
