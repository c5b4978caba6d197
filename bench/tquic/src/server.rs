//! The reverse proxy.

use std::collections::{BTreeSet, HashMap};

use compare::serve::{self, Backend};
use compare::{fields, urgency};
use tokio::sync::mpsc;
use tquic::TlsConfig;
use tquic::h3::Header;

use crate::Tuning;
use crate::node::Node;
use crate::session::{Message, Outgoing, Session};

pub(crate) async fn run(args: serve::Args, tuning: Tuning) -> anyhow::Result<()> {
    let [cert, key] = [&args.cert, &args.key].map(|path| path.to_string_lossy());
    let tls = TlsConfig::new_server_config(&cert, &key, vec![b"h3".to_vec()], true)?;
    let socket = serve::bind(args.listen)?;
    serve::announce(socket.local_addr()?);
    let mut node = Node::new(tuning.config(tls)?, true, vec![socket])?;
    let backend = Backend::new(args.backend);
    let (responses, mut responded) = mpsc::unbounded_channel();
    let mut sessions = HashMap::<u64, Session>::new();
    let mut touched = BTreeSet::new();
    loop {
        touched.extend(node.process()?);
        for index in touched {
            let Some(quic) = node.endpoint.conn_get_mut(index) else {
                sessions.remove(&index);
                continue;
            };
            let forward = |stream, request| {
                let (backend, responses) = (backend.clone(), responses.clone());
                tokio::spawn(async move {
                    anyhow::Ok(responses.send((index, respond(backend, stream, request).await?)).is_ok())
                });
            };
            if let Err(error) = sessions.entry(index).or_default().advance(quic, forward) {
                eprintln!("a connection failed: {error:#}");
                let _closed = quic.close(true, 0, b"");
            }
        }
        touched = node.process()?;
        let mut batch = Vec::new();
        tokio::select! {
            () = node.wait() => {}
            _ = responded.recv_many(&mut batch, 64) => {}
        }
        for (index, response) in batch {
            sessions.entry(index).or_default().unsent.push(response);
            touched.insert(index);
        }
    }
}

async fn respond(backend: Backend, stream: u64, request: Message) -> anyhow::Result<Outgoing> {
    let request = request.into_request()?;
    let urgency = urgency(request.headers());
    let (head, body) = backend.forward(request).await.into_parts();
    let head = Some(fields::of_response(&head, Header::new));
    Ok(Outgoing { head, body, urgency, may_go_early: true, stream: Some(stream), reply: None })
}
