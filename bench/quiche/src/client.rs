//! The client.

use std::collections::HashMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use anyhow::Context;
use bytes::Bytes;
use compare::{connection_id, fields, replay, urgency};
use http::{Request, Response};
use quiche::h3::{Header, NameValue};
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, oneshot};

use crate::session::{Input, Outgoing, Session};
use crate::{MAX_DATAGRAM, Tuning};

/// BoringSSL's `ssl_early_data_accepted`.
const EARLY_DATA_ACCEPTED: u32 = 2;

pub(crate) struct Client {
    args: replay::Args,
    tuning: Tuning,
    config: Mutex<quiche::Config>,
    /// Each phone's latest ticket, with the server's limits.
    tickets: Arc<Mutex<HashMap<u32, Vec<u8>>>>,
    early_connections: Arc<AtomicU64>,
}

impl Client {
    pub(crate) fn new(args: &replay::Args, tuning: Tuning) -> anyhow::Result<Self> {
        let mut config = tuning.config()?;
        config.load_verify_locations_from_file(&args.ca.to_string_lossy())?;
        config.verify_peer(true);
        Ok(Self {
            args: args.clone(),
            tuning,
            config: Mutex::new(config),
            tickets: Arc::default(),
            early_connections: Arc::default(),
        })
    }
}

impl replay::Client for Client {
    type Connection = mpsc::UnboundedSender<Input>;

    async fn connect(&self, phone: u32) -> anyhow::Result<Self::Connection> {
        let (server, name) = (self.args.edge, Some(&*self.args.server_name));
        let any = if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = Arc::new(UdpSocket::bind(SocketAddr::new(any, 0)).await?);
        let mut quic = quiche::connect(
            name,
            &connection_id(phone).to_vec().into(),
            socket.local_addr()?,
            server,
            &mut self.config.lock().unwrap(),
        )?;
        if let Some(ticket) = self.tickets.lock().unwrap().get(&phone) {
            quic.set_session(ticket)?;
        }
        let (tickets, early_connections) = (self.tickets.clone(), self.early_connections.clone());
        let (mut is_counted, mut has_ticket) = (false, false);
        let watch = move |quic: &quiche::Connection| {
            if quic.is_established() && !std::mem::replace(&mut is_counted, true) {
                early_connections
                    .fetch_add((quic.early_data_reason() == EARLY_DATA_ACCEPTED).into(), Relaxed);
            }
            if let Some(ticket) = quic.session()
                && !std::mem::replace(&mut has_ticket, true)
            {
                tickets.lock().unwrap().insert(phone, ticket.to_vec());
            }
        };
        let (session, inputs) = mpsc::unbounded_channel();
        tokio::spawn(Session::new(quic, socket.clone(), server, self.tuning)?.run(inputs, |_, _| {}, watch));

        let arrivals = session.clone();
        tokio::spawn(async move {
            let mut datagram = [0; MAX_DATAGRAM];
            while let Ok(length) = tokio::select! {
                received = socket.recv(&mut datagram) => received,
                () = arrivals.closed() => return,
            } {
                let _closed = arrivals.send(Input::Datagram(datagram[..length].to_vec()));
            }
        });
        Ok(session)
    }

    fn close(&self, session: &Self::Connection) {
        let _closed = session.send(Input::Close);
    }

    fn forget(&self, phone: u32) {
        self.tickets.lock().unwrap().remove(&phone);
    }

    fn early_connections(&self) -> u64 {
        self.early_connections.load(Relaxed)
    }

    async fn send(
        &self,
        session: &Self::Connection,
        request: Request<Bytes>,
    ) -> anyhow::Result<Response<Vec<u8>>> {
        let (request, body) = request.into_parts();
        let head = fields::of_request(&request, Header::new);
        let (reply, response) = oneshot::channel();
        let urgency = urgency(&request.headers);
        let message = Outgoing {
            head: Some(head),
            body,
            urgency,
            may_go_early: request.method.is_safe(),
            stream: None,
            reply: Some(reply),
        };
        session.send(Input::Send(message)).ok().context("the connection has closed")?;

        let response = response.await.context("the stream or the connection failed")?;
        Ok(fields::to_response(
            response.head.iter().map(|field| (field.name(), field.value())),
            response.body,
        )?)
    }
}
