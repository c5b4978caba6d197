//! Drives one quiche connection, at either end, exchanging whole messages with the application.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use compare::H3_NO_ERROR;
use quiche::h3::{self, Event, Header};
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::{MAX_DATAGRAM, Tuning};

/// tokio's timers tick in milliseconds, so a packet due within the next tick leaves now.
const PACING_SLACK: Duration = Duration::from_millis(1);

/// With early data in flight, quiche's client sets no timer for the probe of RFC 9002 section 6.2.2.1. If its server
/// has spent the amplification limit and a packet of the handshake is lost, both then wait for good. So the client
/// repeats its hello this often, which raises that limit as the probe would.
const HELLO_AGAIN: Duration = Duration::from_millis(200);

/// A request or a response.
#[derive(Default)]
pub(crate) struct Message {
    pub(crate) head: Vec<Header>,
    pub(crate) body: Vec<u8>,
}

/// What a session is told.
pub(crate) enum Input {
    Datagram(Vec<u8>),
    Send(Outgoing),
    Close,
}

pub(crate) struct Outgoing {
    pub(crate) head: Option<Vec<Header>>,
    pub(crate) body: Bytes,
    pub(crate) urgency: u8,
    /// Whether it may go before the handshake has ended. Early data can be replayed, so no write may.
    pub(crate) may_go_early: bool,
    /// The stream of a response. A request has none until its head is written.
    pub(crate) stream: Option<u64>,
    /// Where a request's response goes.
    pub(crate) reply: Option<oneshot::Sender<Message>>,
}

pub(crate) struct Session {
    quic: quiche::Connection,
    h3: Option<h3::Connection>,
    socket: Arc<UdpSocket>,
    path: quiche::RecvInfo,
    tuning: Tuning,
    unsent: Vec<Outgoing>,
    arriving: HashMap<u64, Message>,
    replies: HashMap<u64, oneshot::Sender<Message>>,
    /// A packet that waits for its time.
    paced: Option<(Instant, Vec<u8>)>,
    /// A client's first datagram and when it is due again, until the handshake ends.
    hello: Option<(Instant, Vec<u8>)>,
}

impl Session {
    pub(crate) fn new(
        quic: quiche::Connection,
        socket: Arc<UdpSocket>,
        peer: SocketAddr,
        tuning: Tuning,
    ) -> anyhow::Result<Self> {
        let path = quiche::RecvInfo { from: peer, to: socket.local_addr()? };
        let (arriving, replies) = Default::default();
        Ok(Self {
            quic,
            h3: None,
            socket,
            path,
            tuning,
            unsent: Vec::new(),
            arriving,
            replies,
            paced: None,
            hello: None,
        })
    }

    /// Runs until the connection or `inputs` closes. Each whole request goes to `on_request`, and `watch` sees the
    /// connection whenever it may have changed.
    pub(crate) async fn run(
        mut self,
        inputs: mpsc::UnboundedReceiver<Input>,
        on_request: impl FnMut(u64, Message),
        watch: impl FnMut(&quiche::Connection),
    ) {
        if let Err(error) = self.exchange(inputs, on_request, watch).await {
            eprintln!("a connection failed: {error:#}");
        }
    }

    async fn exchange(
        &mut self,
        mut inputs: mpsc::UnboundedReceiver<Input>,
        mut on_request: impl FnMut(u64, Message),
        mut watch: impl FnMut(&quiche::Connection),
    ) -> anyhow::Result<()> {
        let mut batch = Vec::new();
        while !self.quic.is_closed() {
            watch(&self.quic);
            if self.h3.is_none() && (self.quic.is_established() || self.quic.is_in_early_data()) {
                self.h3 = Some(h3::Connection::with_transport(&mut self.quic, &h3::Config::new()?)?);
            }
            self.read(&mut on_request)?;
            self.cancel_abandoned();
            self.write()?;
            self.transmit().await?;

            self.repeat_hello().await?;

            let [paced, hello] = [&self.paced, &self.hello].map(|packet| packet.as_ref().map(|(at, _)| *at));
            let timers = [self.quic.timeout_instant().map(Instant::from_std), paced, hello];
            let wake = timers.into_iter().flatten().min();
            tokio::select! {
                count = inputs.recv_many(&mut batch, 64) => if count == 0 { break },
                () = sleep_until(wake.unwrap_or_else(Instant::now)), if wake.is_some() => self.quic.on_timeout(),
            }
            for input in batch.drain(..) {
                match input {
                    // A datagram that quiche cannot use is as good as lost.
                    Input::Datagram(mut datagram) => drop(self.quic.recv(&mut datagram, self.path)),
                    Input::Send(message) => self.unsent.push(message),
                    Input::Close => drop(self.quic.close(true, H3_NO_ERROR.into(), b"")),
                }
            }
        }
        Ok(())
    }

    fn read(&mut self, on_request: &mut impl FnMut(u64, Message)) -> h3::Result<()> {
        let Some(h3) = &mut self.h3 else { return Ok(()) };
        let mut chunk = [0; 16 << 10];
        loop {
            match h3.poll(&mut self.quic) {
                Ok((stream, Event::Headers { list, .. })) => {
                    self.arriving.entry(stream).or_default().head = list
                }
                Ok((stream, Event::Data)) => {
                    while let Ok(length) = h3.recv_body(&mut self.quic, stream, &mut chunk) {
                        self.arriving.entry(stream).or_default().body.extend_from_slice(&chunk[..length]);
                    }
                }
                Ok((stream, Event::Finished)) => {
                    let Some(message) = self.arriving.remove(&stream) else { continue };
                    match self.replies.remove(&stream) {
                        Some(reply) => drop(reply.send(message)),
                        None => on_request(stream, message),
                    }
                }
                Ok((stream, Event::Reset(_))) => {
                    drop((self.arriving.remove(&stream), self.replies.remove(&stream)))
                }
                Ok(_) => {}
                Err(h3::Error::Done) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    /// Stops spending the link on requests that nobody waits for any more.
    fn cancel_abandoned(&mut self) {
        for (stream, _) in self.replies.extract_if(|_, reply| reply.is_closed()) {
            self.arriving.remove(&stream);
            self.unsent.retain(|message| message.stream != Some(stream));
            for side in [quiche::Shutdown::Write, quiche::Shutdown::Read] {
                let _already_closed =
                    self.quic.stream_shutdown(stream, side, h3::WireErrorCode::RequestCancelled as u64);
            }
        }
        self.unsent.retain(|message| !message.reply.as_ref().is_some_and(oneshot::Sender::is_closed));
    }

    fn write(&mut self) -> h3::Result<()> {
        self.unsent.sort_by_key(|message| message.urgency);
        for mut message in std::mem::take(&mut self.unsent) {
            match self.write_message(&mut message) {
                Ok(()) => {}
                Err(
                    h3::Error::Done
                    | h3::Error::StreamBlocked
                    | h3::Error::TransportError(quiche::Error::StreamLimit),
                ) => {
                    self.unsent.push(message);
                }
                // The request was cancelled.
                Err(
                    h3::Error::FrameUnexpected
                    | h3::Error::TransportError(
                        quiche::Error::StreamStopped(_) | quiche::Error::InvalidStreamState(_),
                    ),
                ) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn write_message(&mut self, message: &mut Outgoing) -> h3::Result<()> {
        if !message.may_go_early && !self.quic.is_established() {
            return Err(h3::Error::Done);
        }
        let (quic, h3) = (&mut self.quic, self.h3.as_mut().ok_or(h3::Error::Done)?);
        let (end, round_robin) = (message.body.is_empty(), self.tuning.round_robin);
        let stream = match (message.stream, &message.head) {
            (None, head) => {
                let stream = h3.send_request(quic, head.as_deref().unwrap_or_default(), end)?;
                quic.stream_priority(stream, message.urgency + 1, round_robin)?;
                self.replies.extend(message.reply.take().map(|reply| (stream, reply)));
                stream
            }
            (Some(stream), Some(head)) => {
                let priority = h3::Priority::new(message.urgency, round_robin);
                h3.send_response_with_priority(quic, stream, head, &priority, end)?;
                stream
            }
            (Some(stream), None) => stream,
        };
        (message.stream, message.head) = (Some(stream), None);
        while !message.body.is_empty() {
            let written = h3.send_body(quic, stream, &message.body, true)?;
            message.body.advance(written);
        }
        Ok(())
    }

    async fn repeat_hello(&mut self) -> anyhow::Result<()> {
        if self.quic.is_server() || self.quic.is_established() {
            self.hello = None;
        }
        if let Some((due, hello)) = &mut self.hello
            && *due <= Instant::now()
        {
            *due = Instant::now() + HELLO_AGAIN;
            self.socket.send_to(hello, self.path.from).await?;
        }
        Ok(())
    }

    async fn transmit(&mut self) -> anyhow::Result<()> {
        loop {
            if let Some((_, packet)) = self.paced.take_if(|(at, _)| *at <= Instant::now() + PACING_SLACK) {
                self.socket.send_to(&packet, self.path.from).await?;
                if self.quic.is_in_early_data() {
                    self.hello.get_or_insert((Instant::now() + HELLO_AGAIN, packet));
                }
            }
            if self.paced.is_some() {
                return Ok(());
            }
            let mut packet = [0; MAX_DATAGRAM];
            match self.quic.send(&mut packet) {
                Ok((length, info)) => self.paced = Some((info.at.into(), packet[..length].to_vec())),
                Err(quiche::Error::Done) => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        }
    }
}
