//! The reverse proxy.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use compare::serve::{self, Backend};
use compare::{fields, urgency};
use quiche::h3::{Header, NameValue};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;

use crate::session::{Input, Message, Outgoing, Session};
use crate::{MAX_DATAGRAM, Tuning};

pub(crate) async fn run(args: serve::Args, tuning: Tuning) -> anyhow::Result<()> {
    let mut config = tuning.config()?;
    config.load_cert_chain_from_pem_file(&args.cert.to_string_lossy())?;
    config.load_priv_key_from_pem_file(&args.key.to_string_lossy())?;
    let socket = Arc::new(UdpSocket::from_std(serve::bind(args.listen)?)?);
    let backend = Backend::new(args.backend);
    serve::announce(socket.local_addr()?);

    // In a comparison each connection keeps its address.
    let mut sessions = HashMap::new();
    let mut client_ids = HashMap::new();
    let mut datagram = [0; MAX_DATAGRAM];
    loop {
        let (length, peer) = socket.recv_from(&mut datagram).await?;
        // A new connection can get the port of one whose goodbye was lost.
        if let Ok(header) = quiche::Header::from_slice(&mut datagram[..length], 0)
            && header.ty == quiche::Type::Initial
            && client_ids.insert(peer, header.scid.to_vec()).is_some_and(|last| last != *header.scid)
        {
            sessions.remove(&peer);
        }
        // quiche ends a connection whose first packet is damaged, and the client's next one must start another.
        if sessions.get(&peer).is_some_and(mpsc::UnboundedSender::is_closed) {
            sessions.remove(&peer);
        }
        let session = match sessions.entry(peer) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let id = rand::random::<[u8; 8]>().to_vec().into();
                let quic = quiche::accept(&id, None, socket.local_addr()?, peer, &mut config)?;
                let (session, inputs) = mpsc::unbounded_channel();
                let (responses, backend) = (session.clone(), backend.clone());
                tokio::spawn(Session::new(quic, socket.clone(), peer, tuning)?.run(
                    inputs,
                    move |stream, request| {
                        tokio::spawn(respond(backend.clone(), stream, request, responses.clone()));
                    },
                    |_| {},
                ));
                new.insert(session)
            }
        };
        let _closed = session.send(Input::Datagram(datagram[..length].to_vec()));
    }
}

async fn respond(
    backend: Backend,
    stream: u64,
    request: Message,
    session: mpsc::UnboundedSender<Input>,
) -> anyhow::Result<()> {
    let request =
        fields::to_request(request.head.iter().map(|field| (field.name(), field.value())), request.body)?;
    let urgency = urgency(request.headers());

    let (response, body) = backend.forward(request).await.into_parts();
    let head = fields::of_response(&response, Header::new);
    let _closed = session.send(Input::Send(Outgoing {
        head: Some(head),
        body,
        urgency,
        may_go_early: true,
        stream: Some(stream),
        reply: None,
    }));
    Ok(())
}
