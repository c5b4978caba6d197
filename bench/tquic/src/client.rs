//! The client. It dials on the first network, as TQUIC must, and adds the second once the handshake has ended.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Context;
use bytes::Bytes;
use compare::{H3_NO_ERROR, connection_id, fields, replay, serve, urgency};
use http::{Request, Response};
use larkwire_lab::link::SECOND_SOURCE;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use tquic::h3::Header;
use tquic::{ConnectionId, TlsConfig};

use crate::Tuning;
use crate::node::Node;
use crate::session::{Outgoing, Session};

pub(crate) struct Client {
    orders: mpsc::UnboundedSender<Order>,
    early_connections: Arc<AtomicU64>,
}

enum Order {
    Connect(u32, mpsc::UnboundedReceiver<Outgoing>),
    Forget(u32),
}

/// What the connections share, on their thread.
struct Dialler {
    args: replay::Args,
    tuning: Tuning,
    tickets: RefCell<HashMap<u32, Vec<u8>>>,
    early_connections: Arc<AtomicU64>,
}

/// Makes one phone's connection IDs.
struct Numbered(u32);

impl Client {
    /// Runs its connections on this thread.
    pub(crate) fn start(args: &replay::Args, tuning: Tuning) -> Self {
        let early_connections = Arc::<AtomicU64>::default();
        let dialler = Rc::new(Dialler {
            args: args.clone(),
            tuning,
            tickets: RefCell::default(),
            early_connections: early_connections.clone(),
        });
        let (orders, mut ordered) = mpsc::unbounded_channel();
        spawn_local(async move {
            while let Some(order) = ordered.recv().await {
                match order {
                    Order::Forget(phone) => drop(dialler.tickets.borrow_mut().remove(&phone)),
                    Order::Connect(phone, requests) => {
                        let dialler = dialler.clone();
                        spawn_local(async move {
                            if let Err(error) = dialler.run(phone, requests).await {
                                eprintln!("a connection failed: {error:#}");
                            }
                        });
                    }
                }
            }
        });
        Self { orders, early_connections }
    }
}

impl replay::Client for Client {
    /// Dropping it closes the connection.
    type Connection = mpsc::UnboundedSender<Outgoing>;

    async fn connect(&self, phone: u32) -> anyhow::Result<Self::Connection> {
        let (connection, requests) = mpsc::unbounded_channel();
        self.orders.send(Order::Connect(phone, requests)).ok().context("the client has stopped")?;
        Ok(connection)
    }

    fn forget(&self, phone: u32) {
        let _stopped = self.orders.send(Order::Forget(phone));
    }

    fn early_connections(&self) -> u64 {
        self.early_connections.load(Relaxed)
    }

    async fn send(
        &self,
        connection: &Self::Connection,
        request: Request<Bytes>,
    ) -> anyhow::Result<Response<Vec<u8>>> {
        let (request, body) = request.into_parts();
        let (reply, response) = oneshot::channel();
        let message = Outgoing {
            head: Some(fields::of_request(&request, Header::new)),
            body,
            urgency: urgency(&request.headers),
            may_go_early: request.method.is_safe(),
            stream: None,
            reply: Some(reply),
        };
        connection.send(message).ok().context("the connection has closed")?;
        Ok(response.await.context("the stream or the connection failed")?.into_response()?)
    }
}

impl Dialler {
    async fn run(&self, phone: u32, mut requests: mpsc::UnboundedReceiver<Outgoing>) -> anyhow::Result<()> {
        let server = self.args.edge;
        let mut tls = TlsConfig::new_client_config(vec![b"h3".to_vec()], true)?;
        tls.set_ca_certs(&self.args.ca.to_string_lossy())?;
        tls.set_verify(true);
        let sockets =
            vec![serve::bind((Ipv4Addr::LOCALHOST, 0).into())?, serve::bind((SECOND_SOURCE, 0).into())?];
        let first = sockets[0].local_addr()?;
        let mut second = Some(sockets[1].local_addr()?);
        let mut node = Node::new(self.tuning.config(tls)?, false, sockets)?;
        node.endpoint.set_cid_generator(Box::new(Numbered(phone)));
        let ticket = self.tickets.borrow().get(&phone).cloned();
        let index = node.endpoint.connect(
            first,
            server,
            Some(&self.args.server_name),
            ticket.as_deref(),
            None,
            None,
        )?;

        let mut session = Session::default();
        loop {
            node.process()?;
            let quic = node.endpoint.conn_get_mut(index).context("it has closed")?;
            if quic.is_established()
                && let Some(second) = second.take()
            {
                quic.add_path(second, server)?;
                let is_early = quic.early_data_reason()? == Some("accepted");
                self.early_connections.fetch_add(is_early.into(), Relaxed);
            }
            session.advance(quic, |_, _| {})?;
            node.process()?;
            tokio::select! {
                () = node.wait() => {}
                count = requests.recv_many(&mut session.unsent, 64) => if count == 0 { break },
            }
        }
        if let Some(quic) = node.endpoint.conn_get_mut(index) {
            self.tickets.borrow_mut().extend(quic.session().map(|ticket| (phone, ticket.to_vec())));
            let _closed = quic.close(true, H3_NO_ERROR.into(), b"");
        }
        node.process().map(drop)
    }
}

impl tquic::ConnectionIdGenerator for Numbered {
    fn generate(&mut self) -> ConnectionId {
        ConnectionId::new(&connection_id(self.0))
    }

    fn cid_len(&self) -> usize {
        connection_id(self.0).len()
    }
}
