//! A backend that counts the runs of each `/held/NAME`, and can keep one from answering. It declines those whose
//! names begin with `declined`.

use std::net::SocketAddr;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::ANY_PORT;

pub(super) struct HeldBackend {
    pub(super) address: SocketAddr,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    runs: Vec<String>,
    held: Option<String>,
}

impl HeldBackend {
    pub(super) async fn start() -> Self {
        let listener = TcpListener::bind(ANY_PORT).await.unwrap();
        let backend = Self { address: listener.local_addr().unwrap(), state: watch::Sender::default() };
        let state = backend.state.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve(BufReader::new(stream), state.clone()));
            }
        });
        backend
    }

    pub(super) fn hold(&self, name: &str) {
        self.state.send_modify(|state| state.held = Some(name.into()));
    }

    pub(super) fn release(&self) {
        self.state.send_modify(|state| state.held = None);
    }

    pub(super) async fn wait_for(&self, name: &str) {
        let mut state = self.state.subscribe();
        let has_run = state.wait_for(|state| state.runs.iter().any(|run| run == name));
        tokio::time::timeout(std::time::Duration::from_secs(60), has_run).await.expect(name).unwrap();
    }

    pub(super) fn runs(&self, name: &str) -> usize {
        self.state.borrow().runs.iter().filter(|run| *run == name).count()
    }
}

async fn serve(mut stream: BufReader<TcpStream>, state: watch::Sender<State>) -> std::io::Result<()> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if stream.read_line(&mut head).await? == 0 {
            return Ok(());
        }
    }
    if let Some((name, _)) = head.strip_prefix("POST /held/").and_then(|rest| rest.split_once(' ')) {
        state.send_modify(|state| state.runs.push(name.into()));
        let _ = state.subscribe().wait_for(|state| state.held.as_deref() != Some(name)).await;
    }
    let (status, body) =
        if head.starts_with("POST /held/declined") { ("402 Declined", "owed") } else { ("200 OK", "paid") };
    let response = format!("HTTP/1.1 {status}\r\ncontent-length: 4\r\nconnection: close\r\n\r\n{body}");
    stream.write_all(response.as_bytes()).await?;
    stream.read_to_end(&mut Vec::new()).await.map(drop)
}
