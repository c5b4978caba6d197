//! Multipath against noq in both roles, and against ourselves, over two lossy links.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use larkwire_h3::quic::{Config, Event, StreamId};
use larkwire_lab::link::{Access, Direction, Link, LinkSpec, Preset};
use noq_proto as noq;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::end::{End, Stack};

const STEP: Duration = Duration::from_millis(10);

struct Duo {
    now: Instant,
    client: End,
    server: End,
    up: Link<BytesMut>,
    down: Link<BytesMut>,
    /// The network that loses all.
    dead: Option<Access>,
    rng: StdRng,
}

fn ip(access: Access) -> IpAddr {
    [192, 0, 2, 1 + access as u8].into()
}

fn server_address() -> SocketAddr {
    ([192, 0, 2, 100], 443).into()
}

impl Duo {
    fn connect(client: Stack, server: Stack, seed: u64) -> Self {
        let city = |seed| LinkSpec { seed, ..Preset::City.spec() };
        let spec = Arc::new(LinkSpec { second: Some(city(!seed).into()), ..city(seed) });
        let now = Instant::now();
        let mut duo = Self {
            now,
            client: End::new(client, seed),
            server: End::new(server, !seed),
            up: Link::new(spec.clone(), Direction::Up, 0, now),
            down: Link::new(spec, Direction::Down, 0, now),
            dead: None,
            rng: StdRng::seed_from_u64(seed),
        };
        duo.client.dial(now, server_address(), None);
        if let Some(quic) = duo.client.quic() {
            quic.dial_from(ip(Access::First));
        }
        duo.hand(&[Access::First, Access::Second]);
        duo.exchange(1000, 1000);
        duo
    }

    fn hand(&mut self, networks: &[Access]) {
        if let Some(quic) = self.client.quic() {
            quic.set_local_addresses(self.now, &Vec::from_iter(networks.iter().copied().map(ip)));
        }
    }

    fn run(&mut self, time: Duration) {
        let until = self.now + time;
        while self.now < until {
            let access_of =
                |address| if address == Some(ip(Access::Second)) { Access::Second } else { Access::First };
            while let Some((from, _, datagrams)) = self.client.transmit_from(self.now) {
                datagrams
                    .into_iter()
                    .for_each(|it| _ = self.up.push_over(access_of(from), self.now, it.len(), it));
            }
            while let Some((_, to, datagrams)) = self.server.transmit_from(self.now) {
                let access = access_of(Some(to.ip()));
                datagrams.into_iter().for_each(|it| _ = self.down.push_over(access, self.now, it.len(), it));
            }
            let times =
                [self.up.next_at(), self.down.next_at(), self.client.timeout(), self.server.timeout()];
            self.now = times.into_iter().flatten().fold(until, Instant::min).max(self.now);
            while let Some((access, datagram)) = self.up.pop_with_access(self.now) {
                if self.dead != Some(access) {
                    self.server.receive(self.now, (ip(access), 5000).into(), datagram);
                }
            }
            while let Some((access, datagram)) = self.down.pop_with_access(self.now) {
                if self.dead != Some(access) {
                    self.client.receive_at(self.now, server_address(), Some(ip(access)), datagram);
                }
            }
            for end in [&mut self.client, &mut self.server] {
                end.on_timeout(self.now);
                while let Some(event) = end.poll() {
                    assert!(!matches!(event, Event::ConnectionLost { .. }), "{event:?}");
                }
            }
        }
    }

    #[track_caller]
    fn until<T>(&mut self, mut outcome: impl FnMut(&mut Self) -> Option<T>) -> T {
        for _ in 0..6000 {
            if let Some(outcome) = outcome(self) {
                return outcome;
            }
            self.run(STEP);
        }
        panic!("it has not happened in a minute");
    }

    /// Sends so many bytes each way, checks them, and returns the share that took the second network.
    fn exchange(&mut self, up: usize, down: usize) -> f64 {
        let bytes = |duo: &Self| [duo.up.stats(), duo.down.stats()].map(|it| [it.second_bytes, it.bytes]);
        let before = bytes(self);
        let id = self.until(|duo| duo.client.open());
        self.pass(id, up, Direction::Up);
        self.pass(id, down, Direction::Down);
        let after = bytes(self);
        let [second, all] = [0, 1].map(|at| after[0][at] + after[1][at] - before[0][at] - before[1][at]);
        second as f64 / all as f64
    }

    fn pass(&mut self, id: StreamId, len: usize, direction: Direction) {
        let message = Bytes::from_iter((0..len).map(|_| self.rng.random()));
        let mut left = message.clone();
        let mut read = Vec::new();
        let mut is_known = direction == Direction::Down;
        self.until(|duo| {
            let (from, to) = match direction {
                Direction::Up => (&mut duo.client, &mut duo.server),
                Direction::Down => (&mut duo.server, &mut duo.client),
            };
            if !left.is_empty() {
                left = left.slice(from.write(id, left.clone()).unwrap_or(0)..);
                if left.is_empty() {
                    from.finish(id);
                }
            }
            is_known = is_known || to.accept() == Some(id);
            is_known.then(|| to.read(id, |bytes| read.extend_from_slice(bytes)).ok())?
        });
        assert!(read == message, "other bytes came than were sent");
    }

    fn ours(&mut self) -> &mut larkwire_h3::quic::Quic {
        self.client.quic().or(self.server.quic()).unwrap()
    }

    /// A client opens a path only beside other traffic.
    #[track_caller]
    fn await_paths(&mut self, count: usize) {
        for _ in 0..200 {
            if self.ours().open_paths() == count {
                return;
            }
            self.exchange(100, 100);
        }
        panic!("there are never {count} paths");
    }

    fn update_keys(&mut self) {
        for is_client in [true, false] {
            let end = if is_client { &mut self.client } else { &mut self.server };
            match end.quic() {
                Some(quic) => quic.update_keys(),
                None => end.noq().unwrap().force_key_update(),
            }
            self.exchange(20_000, 20_000);
            self.run(Duration::from_secs(4));
            self.exchange(100, 100);
        }
    }
}

#[test]
fn our_client_opens_uses_and_abandons_paths() {
    for seed in 0..6 {
        for server in [Stack::Multipath, Stack::Larkwire(Config::server())] {
            let mut duo = Duo::connect(Stack::Larkwire(Config::client()), server, seed);
            duo.await_paths(2);
            // noq leaves it to its application to follow the peer's status.
            if let Some(server) = duo.server.noq() {
                let second = *server.paths().last().unwrap();
                server.set_path_status(second, noq::PathStatus::Backup).unwrap();
            }
            duo.update_keys();
            assert!(duo.exchange(1000, 2_000_000) < 0.5, "seed {seed}");

            duo.dead = Some(Access::First);
            assert!(duo.exchange(100_000, 1_000_000) > 0.8, "seed {seed}");
            duo.update_keys();
            duo.dead = None;

            // Far more paths than either end allows at first.
            for kept in [Access::Second, Access::First].repeat(6) {
                duo.hand(&[kept]);
                duo.await_paths(1);
                duo.exchange(5000, 5000);
                duo.hand(&[Access::First, Access::Second]);
                duo.await_paths(2);
            }
        }
    }
}

#[test]
fn our_server_follows_the_paths_of_noq() {
    for seed in 0..6 {
        let mut duo = Duo::connect(Stack::Multipath, Stack::Larkwire(Config::server()), seed);
        let open = |duo: &mut Duo, access, status| {
            let route = noq::FourTuple::new(server_address(), Some(ip(access)));
            let id = duo.until(|duo| duo.client.noq()?.open_path(route, status, duo.now).ok());
            duo.run(Duration::from_secs(2));
            // The server's challenges may all have been lost, and it may send more only for what it gets.
            duo.client
                .noq()
                .unwrap()
                .set_path_keep_alive_interval(id, Some(Duration::from_millis(500)))
                .unwrap();
            duo.client.noq().unwrap().ping_path(id).unwrap();
            duo.await_paths(2);
            id
        };
        let mut current = open(&mut duo, Access::Second, noq::PathStatus::Backup);
        duo.update_keys();
        assert!(duo.exchange(1000, 2_000_000) < 0.5, "seed {seed}");

        let client = duo.client.noq().unwrap();
        client.set_path_status(current, noq::PathStatus::Available).unwrap();
        client.set_path_status(noq::PathId::ZERO, noq::PathStatus::Backup).unwrap();
        assert!(duo.exchange(1000, 2_000_000) > 0.5, "seed {seed}");
        duo.update_keys();

        let mut old = noq::PathId::ZERO;
        for access in [Access::First, Access::Second].repeat(5) {
            duo.client.noq().unwrap().close_path(duo.now, old, 0u32.into()).unwrap();
            duo.await_paths(1);
            duo.exchange(20_000, 20_000);
            old = std::mem::replace(&mut current, open(&mut duo, access, noq::PathStatus::Available));
        }
    }
}

#[test]
fn a_server_without_multipath_sees_one_path_that_moves_when_its_network_goes() {
    let mut plain = Config::server();
    plain.multipath = false;
    for server in [Stack::Stock, Stack::Larkwire(plain)] {
        let mut duo = Duo::connect(Stack::Larkwire(Config::client()), server, 1);
        duo.exchange(1000, 200_000);
        assert_eq!(duo.up.stats().second_bytes, 0);
        duo.dead = Some(Access::First);
        duo.hand(&[Access::Second]);
        assert!(duo.exchange(1000, 200_000) > 0.9);
    }
}
