//! A TCP relay before a server, which holds back one batch or its answer.

use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::postgres::{PORT, Postgres};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hold {
    /// The server gets the batch only on [`Relay::deliver`]. The sender sees its connection close.
    Batch,
    /// The server commits the batch. The sender sees its connection close.
    Answer,
}

#[derive(Default)]
struct State {
    /// The kind of operation whose batch is next held.
    trap: Option<(&'static str, Hold)>,
    refusing: bool,
    deliver: bool,
    /// The server has answered the held batch.
    answered: bool,
}

pub(crate) struct Relay {
    pub(crate) url: String,
    state: Arc<watch::Sender<State>>,
}

impl Relay {
    pub(crate) async fn start(server: &Postgres) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("postgres://postgres@{}/postgres", listener.local_addr().unwrap());
        let state = Arc::new(watch::Sender::new(State::default()));
        let (host, shared) = (server.host.clone(), state.clone());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                if !shared.borrow().refusing {
                    let server = TcpStream::connect((host.as_str(), PORT)).await.unwrap();
                    tokio::spawn(carry(client, server, shared.clone()));
                }
            }
        });
        Self { url, state }
    }

    /// Holds the next batch with an operation of `kind`. With `outage`, new connections then fail too.
    pub(crate) fn trap(&self, kind: &'static str, hold: Hold, outage: bool) {
        self.state.send_replace(State { trap: Some((kind, hold)), refusing: outage, ..State::default() });
    }

    pub(crate) fn end_outage(&self) {
        self.state.send_modify(|state| state.refusing = false);
    }

    /// Returns once the server has dealt with the held batch.
    pub(crate) async fn deliver(&self) {
        self.state.send_modify(|state| state.deliver = true);
        let mut changes = self.state.subscribe();
        tokio::time::timeout(super::PATIENT, changes.wait_for(|state| state.answered))
            .await
            .unwrap()
            .unwrap();
    }
}

async fn carry(mut client: TcpStream, mut server: TcpStream, state: Arc<watch::Sender<State>>) -> Option<()> {
    let (mut up, mut down) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let (batch, hold) = loop {
        tokio::select! {
            read = server.read(&mut down) => client.write_all(&down[..read.ok().filter(|&n| n > 0)?]).await.ok()?,
            read = client.read(&mut up) => {
                let data = &up[..read.ok().filter(|&n| n > 0)?];
                let trap = state.borrow().trap;
                match trap.filter(|(kind, _)| data.windows(kind.len()).any(|text| text == kind.as_bytes())) {
                    Some((_, hold)) => break (data, hold),
                    None => server.write_all(data).await.ok()?,
                }
            }
        }
    };
    state.send_modify(|state| state.trap = None);
    if hold == Hold::Batch {
        client.shutdown().await.ok()?;
        state.subscribe().wait_for(|state| state.deliver).await.ok()?;
    }
    server.write_all(batch).await.ok()?;
    // The server finishes what it has been sent before it notices the end.
    server.shutdown().await.ok()?;
    server.read_to_end(&mut Vec::new()).await.ok()?;
    state.send_modify(|state| state.answered = true);
    Some(())
}
