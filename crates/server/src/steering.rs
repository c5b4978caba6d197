//! Which worker a packet belongs to, as a keyed hash of its connection ID.
//!
//! One rule covers the ID that a client makes up for its first packets and all that the server issues later,
//! so a client keeps its worker whatever its address. On Linux the kernel computes the same hash to pick a
//! socket. A packet that reaches the wrong worker all the same is passed on.
//!
//! The hash is not cryptographic. Whoever learned its key could tell which worker an ID belongs to, and nothing more.

use larkwire_runtime::net;

/// The hash's key, which is new each time that the port is bound, and the number of workers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Steering {
    key: [u32; 3],
    workers: u32,
}

impl Steering {
    pub(super) fn new(workers: usize) -> Self {
        Self::with_key(rand::random(), workers)
    }

    pub(super) fn with_key(key: [u32; 3], workers: usize) -> Self {
        Self { key: key.map(|word| word | 1), workers: workers as u32 }
    }

    pub(super) fn key(&self) -> [u32; 3] {
        self.key
    }

    pub(super) fn workers(&self) -> usize {
        self.workers as usize
    }

    /// A packet too short to hold an ID goes to worker 0, as it does in the kernel.
    pub(super) fn worker_of(&self, packet: &[u8]) -> usize {
        net::destination_id(packet).and_then(<[u8]>::first_chunk).map_or(0, |id| self.worker_of_id(id))
    }

    pub(super) fn worker_of_id(&self, id: &[u8; 8]) -> usize {
        let id = u64::from_be_bytes(*id);
        let hash = (((id >> 32) as u32).wrapping_mul(self.key[0]) ^ id as u32).wrapping_mul(self.key[1]);
        (((hash ^ hash >> 15).wrapping_mul(self.key[2]) >> 16) % self.workers) as usize
    }

    /// Has the kernel steer among the sockets that share `socket`'s port, in the order that they were bound.
    pub(super) fn attach_or_warn(&self, socket: &std::net::UdpSocket) {
        #[cfg(target_os = "linux")]
        if socket2::SockRef::from(socket).reuse_port().is_ok_and(|is_shared| is_shared)
            && let Err(error) = self.attach(socket)
        {
            tracing::warn!(%error, "the kernel cannot steer packets, so workers will pass them to each other");
        }
        #[cfg(not(target_os = "linux"))]
        let _ = socket;
    }

    /// Classic BPF needs no privilege and no compiler.
    #[cfg(target_os = "linux")]
    fn attach(&self, socket: &std::net::UdpSocket) -> std::io::Result<()> {
        use nix::libc::{
            BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_IMM, BPF_IND, BPF_JMP, BPF_JSET, BPF_LD, BPF_LDX, BPF_MEM,
            BPF_MISC, BPF_MOD, BPF_MUL, BPF_RET, BPF_RSH, BPF_ST, BPF_TAX, BPF_W, BPF_X, BPF_XOR,
            sock_filter, sock_fprog,
        };

        let op = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
        let mut program = [
            // X = where the ID starts: 6 in a long header, 1 in a short one.
            op(BPF_LDX | BPF_IMM, 6),
            op(BPF_LD | BPF_B | BPF_ABS, 0),
            sock_filter { jt: 1, ..op(BPF_JMP | BPF_JSET, 0x80) },
            op(BPF_LDX | BPF_IMM, 1),
            // The rest is `worker_of_id`.
            op(BPF_LD | BPF_W | BPF_IND, 4),
            op(BPF_ST, 0),
            op(BPF_LD | BPF_W | BPF_IND, 0),
            op(BPF_ALU | BPF_MUL, self.key[0]),
            op(BPF_LDX | BPF_MEM, 0),
            op(BPF_ALU | BPF_XOR | BPF_X, 0),
            op(BPF_ALU | BPF_MUL, self.key[1]),
            op(BPF_MISC | BPF_TAX, 0),
            op(BPF_ALU | BPF_RSH, 15),
            op(BPF_ALU | BPF_XOR | BPF_X, 0),
            op(BPF_ALU | BPF_MUL, self.key[2]),
            op(BPF_ALU | BPF_RSH, 16),
            op(BPF_ALU | BPF_MOD, self.workers),
            op(BPF_RET | BPF_A, 0),
        ];
        let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
        Ok(nix::sys::socket::setsockopt(socket, nix::sys::socket::sockopt::AttachReusePortCbpf, &program)?)
    }
}

#[cfg(test)]
mod tests {
    use http::{Request, Response};

    use larkwire::{Body, ConnectOptions, Connection};
    use larkwire_runtime::tls::{ClientTls, ServerTls};

    use crate::Server;

    #[tokio::test]
    async fn a_client_is_served_although_each_of_its_packets_reaches_the_wrong_worker() {
        let made = rcgen::generate_simple_self_signed(["edge.test".to_owned()]).unwrap();
        let (certificate, key) = (made.cert.pem(), made.signing_key.serialize_pem());
        let tls = ServerTls::from_pem(certificate.as_bytes(), key.as_bytes()).unwrap();
        let mut listener = Server::builder(tls).workers(2).bind(([127, 0, 0, 1], 0).into()).unwrap();
        // The kernel goes on steering by the order in which they were bound.
        listener.ports.udp.reverse();
        let echo = async |request: Request<Body>| {
            Ok::<_, larkwire_runtime::Error>(Response::new(request.into_body()))
        };
        let server = listener.serve(tower::service_fn(echo)).unwrap();

        let options = ConnectOptions::new(ClientTls::from_pem(certificate.as_bytes()).unwrap());
        let sent: Vec<u8> = (0..100_000).map(|n| (n % 251) as u8).collect();
        for _ in 0..8 {
            let connection = Connection::connect(server.local_addr(), "edge.test", &options).await.unwrap();
            let request = Request::post("https://edge.test/").body(Body::from(sent.clone())).unwrap();
            let response = connection.send(request).await.unwrap();
            assert!(response.into_body().bytes(usize::MAX).await.unwrap() == sent);
        }
        let stats = server.stats();
        assert_eq!(stats.handshakes, 8);
        // Elsewhere the workers share one socket, so only some packets stray.
        let least = if cfg!(target_os = "linux") { 8 * sent.len() as u64 / 1200 } else { 1 };
        assert!(stats.stray_packets >= least, "{} strays", stats.stray_packets);
    }
}
