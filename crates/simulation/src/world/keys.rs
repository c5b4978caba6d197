//! The fleet's certificate and secret, which an operator renews and rotates as the manual says, and a visitor who checks
//! what the edges make of that.

use std::cell::Cell;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use larkwire::server::Stats;
use larkwire::tls::ClientTls;
use larkwire_runtime::net::Network;
use rcgen::{CertifiedKey, KeyPair};
use rustls::HandshakeKind;
use tokio::io::AsyncReadExt;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::draw::{self, below, one_in, spell, up_to};
use crate::kernel;
use crate::story::{self, WORLD};
use crate::world::edge::Signal;
use crate::world::net::Node;
use crate::world::net::datagrams::{CELLULAR, Way};
use crate::world::settings::{PER_USER_HOST, SHARED_HOST};
use crate::world::{is_stormy, world};

const CERTIFICATES: usize = 3;
/// A connection that has been silent for 10 s makes way for a new one.
const UNTIL_CONNECTIONS_MAKE_WAY: Duration = Duration::from_secs(11);
/// An edge's counters are read every 50 ms.
const UNTIL_IT_HAS_COUNTED: Duration = Duration::from_millis(100);
/// An edge's lines before a rotation, and after each of its first two steps.
const STEPS: [&str; 3] = [
    "secret_file = '../secret-0'",
    "secret_file = '../secret-0'\nold_secret_file = '../secret-1'",
    "secret_file = '../secret-1'\nold_secret_file = '../secret-0'\nload_balancer_config = 1",
];

pub(crate) struct Keys {
    folder: PathBuf,
    /// Phones trust them all.
    certificates: [CertifiedKey<KeyPair>; CERTIFICATES],
    /// The one in the files. There is none while they are being written.
    current: Cell<Option<usize>>,
    step: Cell<usize>,
}

/// What a handshake has shown.
struct Sight {
    kind: HandshakeKind,
    certificate: usize,
    has_ticket: bool,
}

impl Keys {
    pub(crate) fn new() -> Self {
        let certificates = [(); CERTIFICATES].map(|()| {
            let made = rcgen::generate_simple_self_signed([SHARED_HOST, PER_USER_HOST].map(String::from));
            made.expect("a certificate can be made")
        });
        let folder = std::env::current_dir().expect("there is a current folder");
        let write = |name, content: &[u8]| write(&folder, name, content);
        write("cert.pem", certificates[0].cert.pem().as_bytes());
        write("key.pem", certificates[0].signing_key.serialize_pem().as_bytes());
        write("secret-0", &draw::bytes(32));
        write("secret-1", &draw::bytes(32));
        Self { folder, certificates, current: Some(0).into(), step: 0.into() }
    }

    pub(crate) fn roots(&self) -> String {
        self.certificates.iter().map(|made| made.cert.pem()).collect()
    }

    /// For the file of an edge that starts now.
    pub(crate) fn secret_lines(&self) -> &'static str {
        STEPS[self.step.get()]
    }

    /// Whether an edge could load the files now.
    pub(crate) fn are_whole(&self) -> bool {
        self.current.get().is_some()
    }

    /// Replaces the two files as a slow tool does: one after the other, and each in two writes.
    pub(crate) async fn renew(&self, length: Duration) {
        let Some(old) = self.current.take() else { return };
        let new = (old + 1 + below(CERTIFICATES - 1)) % CERTIFICATES;
        note!(WORLD, "certificate {new} is written over {old}");
        let made = &self.certificates[new];
        let mut files = [("cert.pem", made.cert.pem()), ("key.pem", made.signing_key.serialize_pem())];
        files.rotate_left(below(2));
        for (name, text) in files {
            write(&self.folder, name, &text[..below(text.len())]);
            sleep(spell(3000).min(length / 4)).await;
            write(&self.folder, name, text);
            sleep(spell(3000).min(length / 4)).await;
        }
        self.current.set(Some(new));
    }

    /// Takes the first two steps, each on every edge in turn. The third comes a day later.
    pub(crate) async fn rotate(&self) {
        if self.step.get() > 0 {
            return;
        }
        for step in 1..STEPS.len() {
            note!(WORLD, "step {step} of a rotation begins");
            self.step.set(step);
            let changed = kernel::elapsed();
            for edge in &world().edges {
                while edge.machine.processes().iter().any(|process| process.started <= changed) {
                    if world().settings.is_gentle || is_stormy() && one_in(2) {
                        if edge.is_at_rest() {
                            edge.take_over();
                        }
                    } else if edge.is_at_rest() {
                        edge.signal(Signal::Stop);
                    }
                    sleep(Duration::from_millis(500)).await;
                }
            }
        }
        story::count(format_args!("a rotation ends"));
    }

    /// At any time, a ticket of one edge resumes at any other.
    pub(crate) async fn keep_visiting(&self) {
        while is_stormy() || self.step.get() == 1 {
            let client = self.client();
            let first = self.visit(&client, below(world().edges.len())).await;
            let step = self.step.get();
            sleep(up_to(15_000)).await;
            if first.is_some_and(|first| first.has_ticket)
                && let Some(second) = self.visit(&client, below(world().edges.len())).await
            {
                check!(WORLD, second.kind == HandshakeKind::Resumed, "a ticket from step {step} is lost");
                story::count(format_args!("a ticket from step {step} resumes at step {}", self.step.get()));
            }
        }
    }

    /// Long after the last fault, every edge shows the certificate that is in the files.
    pub(crate) async fn check_edges(&self) {
        for edge in 0..world().edges.len() {
            let memory = &world().edges[edge].memory;
            let before = memory.last_look();
            let mut sight = self.visit(&self.client(), edge).await;
            if sight.is_none() {
                // The last round's connections may fill a small budget. Then they must make way.
                sleep(UNTIL_CONNECTIONS_MAKE_WAY).await;
                memory.check_refusal(edge, &before);
                let asked = |it: &Stats| it.requests + it.shed_bulk + it.shed_interactive;
                let is_probed = asked(&memory.last_look()) > asked(&before);
                let before = memory.last_look();
                sight = self.visit(&self.client(), edge).await;
                // But those of its neighbours are never silent, while they probe it.
                if sight.is_none()
                    && world().settings.caching.is_shared
                    && before.tcp_connections > 0
                    && is_probed
                {
                    sleep(UNTIL_IT_HAS_COUNTED).await;
                    memory.check_refusal(edge, &before);
                    continue;
                }
            }
            let shown = sight.map(|sight| sight.certificate);
            let current = self.current.get();
            check!(
                WORLD,
                shown == current,
                "edge-{edge} shows the certificate {shown:?}, and not {current:?}"
            );
        }
    }

    fn client(&self) -> TlsConnector {
        ClientTls::from_pem(self.roots().as_bytes()).expect("they are roots").config(&[b"http/1.1"]).into()
    }

    /// A fault may keep it from the edge.
    async fn visit(&self, client: &TlsConnector, edge: usize) -> Option<Sight> {
        let handshake = async {
            let tcp = Way { phone: 0, radio: CELLULAR }.connect(Node::Edge(edge).address()).await?;
            client.connect(SHARED_HOST.try_into().expect("it is a name"), tcp).await
        };
        let mut stream = match timeout(Duration::from_secs(10), handshake).await.ok()? {
            Ok(stream) => stream,
            Err(error) => {
                let is_of_tls = error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>());
                check!(WORLD, !is_of_tls, "edge-{edge} has failed a handshake: {error}");
                note!(WORLD, "a visit to edge-{edge} has failed: {error}");
                return None;
            }
        };
        _ = timeout(Duration::from_secs(1), stream.read_u8()).await;
        let session = stream.get_ref().1;
        let shown = &session.peer_certificates()?[0];
        Some(Sight {
            kind: session.handshake_kind()?,
            certificate: self.certificates.iter().position(|made| made.cert.der() == shown)?,
            has_ticket: session.tls13_tickets_received() > 0,
        })
    }
}

fn write(folder: &Path, name: &str, content: impl AsRef<[u8]>) {
    fs::write(folder.join(name), content).expect("the folder can be written in");
}
