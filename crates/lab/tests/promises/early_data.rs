//! Early data, with each datagram passed, held back or replayed by hand.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use larkwire::tls::{ClientTls, Dial, ServerTls};
use larkwire_h3::quic::{
    ConnectionHandle, DatagramEvent, Dir, EarlyData, Endpoint, EndpointOptions, FourTuple, Quic, TicketStore,
};
use larkwire_h3::{
    Cause, Code, Config, Connection, ConnectionError, Event, Field, SendError, StreamId, Timeouts,
};
use larkwire_lab::certificate::Chain;
use larkwire_lab::sim::{Node, Tls};
use rustls::pki_types::UnixTime;

use crate::harness::*;

const NAME: &str = "a.example";
const STEP: Duration = Duration::from_millis(5);

type Flight = Vec<Vec<u8>>;

/// A phone that has been to an edge before.
struct Scene {
    now: Instant,
    tls: ClientTls,
    phone: Endpoint,
    phone_address: SocketAddr,
    edge: Endpoint,
    edge_tls: Arc<rustls::ServerConfig>,
    edge_config: Config,
    demands_retry: bool,
    server: Option<(ConnectionHandle, Connection)>,
}

struct Client<N>(ConnectionHandle, N);

fn address(host: u8) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, host], 443))
}

/// One of a fleet.
fn edge(tls: &Arc<rustls::ServerConfig>, seed: u64, settings: &[u8]) -> Endpoint {
    let options = EndpointOptions {
        tickets: Some(Arc::new(TicketStore::new(1 << 20, settings))),
        token_key: Some([1; 32]),
        seed: Some(seed),
        ..Default::default()
    };
    Endpoint::new(options, Some(tls.clone())).unwrap()
}

impl Scene {
    fn new() -> Self {
        Self::with_tls(|_| {})
    }

    fn with_tls(change: fn(&mut rustls::ServerConfig)) -> Self {
        let chain = Chain::new(&[NAME], &rcgen::PKCS_ED25519).unwrap();
        let server = ServerTls::from_pem(chain.certificates.as_bytes(), chain.key.as_bytes()).unwrap();
        let mut server = server.config(&[b"h3"]);
        change(Arc::make_mut(&mut server));
        let tls = ClientTls::from_pem(chain.root.as_bytes()).unwrap();
        let phone =
            EndpointOptions { token_cache: Some(tls.tokens.clone()), seed: Some(1), ..Default::default() };
        let mut scene = Self {
            now: Instant::now(),
            tls,
            phone: Endpoint::new(phone, None).unwrap(),
            phone_address: address(2),
            edge: edge(&server, 2, b"settings"),
            edge_tls: server,
            edge_config: Config { extra_settings: vec![(0x4242, 1)], ..Config::server() },
            demands_retry: false,
            server: None,
        };
        let (tls, resumption) = scene.tls.dial(NAME, address(1), true);
        let mut first: Client<Connection> = scene.start(tls);
        scene.talk(&mut first);
        resumption.unwrap().follow(&first.1);
        scene.drop_server();
        scene
    }

    fn start<N: Node>(&mut self, tls: Dial) -> Client<N> {
        let config = Arc::new(Config::client());
        let (handle, quic) = self.phone.connect(self.now, &config.quic, tls, address(1), NAME).unwrap();
        Client(handle, N::start(quic, &config, self.now))
    }

    fn dial<N: Node>(&mut self) -> Client<N> {
        let (tls, resumption) = self.tls.dial(NAME, address(1), true);
        let mut client: Client<N> = self.start(tls);
        client.1.go_early(self.now, resumption.unwrap().early.as_ref().unwrap().settings);
        assert_eq!(client.1.transport().early_data(), EarlyData::Offered);
        client
    }

    fn send(&self, client: &mut Client<Connection>, head: &[Field]) -> Result<StreamId, SendError> {
        client.1.send_request(self.now, head, Timeouts::default(), true).map(|sent| sent.id)
    }

    fn server(&mut self) -> Option<&mut Connection> {
        self.server.as_mut().map(|(_, server)| server)
    }

    fn drop_server(&mut self) {
        self.edge.remove(self.server.take().unwrap().0);
    }

    /// Gives the edge a flight, and returns its answer.
    fn deliver(&mut self, flight: &[Vec<u8>]) -> Flight {
        let from = FourTuple::from_remote(self.phone_address);
        let mut answer = Vec::new();
        for datagram in flight {
            let mut out = Vec::new();
            match self.edge.handle(self.now, from, None, datagram, &mut out) {
                Some(DatagramEvent::NewConnection(incoming))
                    if self.demands_retry && !incoming.remote_address_validated() =>
                {
                    self.edge.retry(incoming, self.now, &mut out).unwrap();
                    answer.push(out);
                }
                Some(DatagramEvent::NewConnection(incoming)) => {
                    let config = Arc::new(self.edge_config.clone());
                    let (handle, quic) =
                        self.edge.accept(incoming, self.now, &config.quic, &mut out).unwrap();
                    self.server = Some((handle, Connection::new(quic, config, self.now)));
                }
                Some(DatagramEvent::Connection(_)) => {
                    self.server.as_mut().unwrap().1.on_datagram(self.now, from, &mut datagram.clone());
                }
                Some(DatagramEvent::Response(_)) | None => {}
            }
        }
        if let Some((handle, server)) = &mut self.server {
            answer.extend(flight_of(self.now, &mut self.edge, *handle, server));
        }
        answer
    }

    fn flight<N: Node>(&mut self, client: &mut Client<N>) -> Flight {
        flight_of(self.now, &mut self.phone, client.0, &mut client.1)
    }

    fn answer<N: Node>(&mut self, client: &mut Client<N>, answer: Flight) {
        self.now += STEP;
        for mut datagram in answer {
            client.1.on_datagram(self.now, FourTuple::from_remote(address(1)), &mut datagram);
        }
    }

    /// Passes everything for a second.
    fn talk<N: Node>(&mut self, client: &mut Client<N>) {
        for _ in 0..200 {
            let flight = self.flight(client);
            let answer = self.deliver(&flight);
            self.answer(client, answer);
        }
    }
}

fn flight_of(
    now: Instant,
    endpoint: &mut Endpoint,
    handle: ConnectionHandle,
    node: &mut impl Node,
) -> Flight {
    node.on_timeout(now);
    endpoint.update(now, handle, node.transport());
    let mut out = Vec::new();
    std::iter::from_fn(|| node.transmit(now, NonZeroUsize::MIN, &mut out).map(|_| std::mem::take(&mut out)))
        .collect()
}

/// Its token goes in the table.
fn read(number: usize) -> Vec<Field> {
    request("GET", &[("authorization", &"token ".repeat(50)), ("x-number", &number.to_string())])
}

fn get_of(target: &str) -> Vec<Field> {
    let with_target =
        |field: Field| if field.name == ":path" { Field::new(":path", target.to_owned()) } else { field };
    request("GET", &[]).into_iter().map(with_target).collect()
}

#[test]
fn a_read_is_delivered_from_the_first_flight_in_whatever_order_that_comes() {
    for is_reversed in [false, true] {
        let mut scene = Scene::new();
        let mut client = scene.dial();
        let mut flight = scene.flight(&mut client);
        let id = scene.send(&mut client, &read(0)).unwrap();
        flight.extend(scene.flight(&mut client));
        if is_reversed {
            flight.reverse();
        }
        let mut answer = scene.deliver(&flight);
        assert_eq!(heads(scene.server()), [(id, read(0))]);
        let now = scene.now;
        scene.server().unwrap().send_response(now, id, &ok(), true).unwrap();
        answer.extend(scene.deliver(&[]));
        scene.answer(&mut client, answer);
        assert_eq!(heads(Some(&mut client.1)), [(id, ok())]);
    }
}

#[test]
fn a_client_sends_nothing_early_but_a_get_or_head_with_no_key_and_no_body() {
    let mut scene = Scene::new();
    let mut client = scene.dial();
    let others = ["POST", "PUT", "DELETE", "OPTIONS", "QUERY", "get"].map(|method| request(method, &[]));
    let gets = [("idempotency-key", "1"), ("x-http-method-override", "DELETE"), ("x_method_override", "PUT")];
    for head in others.iter().chain(&gets.map(|field| request("GET", &[field]))) {
        assert_eq!(scene.send(&mut client, head), Err(SendError::Blocked));
    }
    for target in ["/x?_method=DELETE", "/x?a=1;%5Fm%65thod=PUT", "/x?a&+.method[]=POST"] {
        assert_eq!(scene.send(&mut client, &get_of(target)), Err(SendError::Blocked));
    }
    scene.send(&mut client, &get_of("/_method?payment_method=card")).unwrap();
    let with_body = client.1.send_request(scene.now, &read(0), Timeouts::default(), false);
    assert_eq!(with_body.unwrap_err(), SendError::Blocked);
    scene.send(&mut client, &request("HEAD", &[])).unwrap();
}

#[test]
fn only_the_limits_of_settings_are_remembered() {
    let mut scene = Scene::new();
    scene.edge_config.extra_settings = vec![(0x4242, 2)];
    let mut client: Client<Connection> = scene.dial();
    assert_eq!(client.1.peer_setting(0x4242), None);
    scene.talk(&mut client);
    assert_eq!((client.1.quic().early_data(), client.1.peer_setting(0x4242)), (EarlyData::Accepted, Some(2)));
}

#[test]
fn another_clients_early_writes_wait_for_the_handshake_and_never_come_without_it() {
    for (finishes, count) in [(true, 1), (true, 5), (false, 1), (false, 5)] {
        let mut scene = Scene::new();
        let mut client: Client<Quic> = scene.dial();
        let kinds = [
            (request("POST", &[]), true),
            (request("GET", &[("idempotency-key", "1")]), true),
            (request("GET", &[("x-http-method-override", "DELETE")]), true),
            (request("GET", &[]), false),
        ];
        let mut sent = Vec::new();
        for (head, end) in kinds.iter().cycle().take(kinds.len() * count) {
            let id = client.1.start(Dir::Bi, &headers(head));
            if *end {
                client.1.finish(id).unwrap();
            }
            sent.push((id, head.clone()));
        }
        let mut flight = scene.flight(&mut client);
        if !finishes {
            client.1.close(scene.now, Code::NO_ERROR.into(), Default::default());
            flight.extend(scene.flight(&mut client));
            sent.clear();
        }
        let answer = scene.deliver(&flight);
        assert_eq!(scene.server().unwrap().quic().early_data(), EarlyData::Accepted);
        assert_eq!(heads(scene.server()), []);
        scene.answer(&mut client, answer);
        scene.talk(&mut client);
        assert_eq!(heads(scene.server()), sent);
    }
}

#[test]
fn so_does_a_get_whose_query_names_a_method() {
    let mut scene = Scene::new();
    let mut client: Client<Quic> = scene.dial();
    let head = get_of("/x?_method=DELETE");
    let id = client.1.start(Dir::Bi, &headers(&head));
    client.1.finish(id).unwrap();
    let flight = scene.flight(&mut client);
    let answer = scene.deliver(&flight);
    assert_eq!(scene.server().unwrap().quic().early_data(), EarlyData::Accepted);
    assert_eq!(heads(scene.server()), []);
    scene.answer(&mut client, answer);
    scene.talk(&mut client);
    assert_eq!(heads(scene.server()), [(id, head)]);
}

#[test]
fn an_early_write_that_is_cancelled_before_the_handshake_ends_is_never_delivered() {
    let mut scene = Scene::new();
    let mut client: Client<Quic> = scene.dial();
    let id = client.1.start(Dir::Bi, &headers(&request("POST", &[])));
    let mut flight = scene.flight(&mut client);
    client.1.reset(id, Code::REQUEST_CANCELLED.into());
    scene.now += 10 * STEP;
    flight.extend(scene.flight(&mut client));
    scene.deliver(&flight);
    scene.talk(&mut client);
    assert_eq!(heads(scene.server()), []);
}

#[test]
fn a_replayed_flight_delivers_nothing_and_its_client_does_not_hear_that_the_read_never_ran() {
    let mut scene = Scene::new();
    let mut client = scene.dial();
    let id = scene.send(&mut client, &read(0)).unwrap();
    let flight = scene.flight(&mut client);
    scene.deliver(&flight);
    assert_eq!(heads(scene.server()).len(), 1);
    scene.drop_server();

    let answer = scene.deliver(&flight);
    scene.answer(&mut client, answer);
    scene.talk(&mut client);
    assert_eq!(heads(scene.server()), []);
    let [(failed, failure)] = &failures(Some(&mut client.1))[..] else { panic!("it fails once") };
    assert_eq!((*failed, &failure.cause, failure.not_processed()), (id, &Cause::EarlyDataRejected, false));
}

#[test]
fn a_flight_is_read_once_at_each_edge_of_a_fleet() {
    let mut scene = Scene::new();
    let mut client = scene.dial();
    scene.send(&mut client, &read(0)).unwrap();
    let flight = scene.flight(&mut client);
    for seed in 3..6 {
        scene.edge = edge(&scene.edge_tls, seed, b"settings");
        for expected in [EarlyData::Accepted, EarlyData::Unused, EarlyData::Unused] {
            scene.deliver(&flight);
            assert_eq!(scene.server().unwrap().quic().early_data(), expected);
            assert_eq!(heads(scene.server()).len(), usize::from(expected == EarlyData::Accepted));
            scene.drop_server();
        }
    }
}

#[test]
fn a_copy_is_stale_after_a_minute_even_at_an_edge_that_has_not_seen_it() {
    #[derive(Debug)]
    struct Ahead(Duration);

    impl rustls::time_provider::TimeProvider for Ahead {
        fn current_time(&self) -> Option<UnixTime> {
            Some(UnixTime::since_unix_epoch(std::time::UNIX_EPOCH.elapsed().unwrap() + self.0))
        }
    }

    let mut scene = Scene::new();
    let mut client = scene.dial();
    scene.send(&mut client, &read(0)).unwrap();
    let flight = scene.flight(&mut client);
    for (seconds, reads) in [(30, 1), (63, 0)] {
        Arc::make_mut(&mut scene.edge_tls).time_provider = Arc::new(Ahead(Duration::from_secs(seconds)));
        scene.edge = edge(&scene.edge_tls, seconds, b"settings");
        scene.deliver(&flight);
        assert_eq!(heads(scene.server()).len(), reads);
    }
}

#[test]
fn an_edge_with_other_settings_resumes_the_session_and_reads_no_early_data() {
    let mut scene = Scene::new();
    scene.edge = edge(&scene.edge_tls, 3, b"other settings");
    let mut client = scene.dial();
    scene.send(&mut client, &read(0)).unwrap();
    let flight = scene.flight(&mut client);
    let answer = scene.deliver(&flight);
    assert!(answer.concat().len() < 2000, "it has sent its chain");
    scene.answer(&mut client, answer);
    scene.talk(&mut client);
    assert_eq!((client.1.quic().early_data(), heads(scene.server())), (EarlyData::Rejected, vec![]));
}

#[test]
fn a_read_from_an_unproven_address_waits_for_the_handshake() {
    let mut scene = Scene::new();
    scene.phone_address = address(3);
    let mut client = scene.dial();
    let id = scene.send(&mut client, &read(0)).unwrap();
    let flight = scene.flight(&mut client);
    let answer = scene.deliver(&flight);
    assert_eq!(heads(scene.server()), []);
    scene.answer(&mut client, answer);
    let finished = scene.flight(&mut client);
    scene.deliver(&finished);
    assert_eq!(heads(scene.server()), [(id, read(0))]);
}

#[test]
fn early_data_is_sent_again_after_a_retry() {
    let mut scene = Scene::new();
    scene.phone_address = address(3);
    scene.demands_retry = true;
    let mut client = scene.dial();
    let id = scene.send(&mut client, &read(0)).unwrap();
    let flight = scene.flight(&mut client);
    let retry = scene.deliver(&flight);
    scene.answer(&mut client, retry);
    let flight = scene.flight(&mut client);
    scene.deliver(&flight);
    assert_eq!(heads(scene.server()), [(id, read(0))]);
}

#[test]
fn an_acknowledgement_of_early_data_does_not_stop_the_client_repeating_its_finished() {
    let mut scene = Scene::new();
    let mut client = scene.dial();
    scene.send(&mut client, &read(0)).unwrap();
    let flight = scene.flight(&mut client);
    let mut answer = scene.deliver(&flight);
    scene.now += 10 * STEP;
    answer.extend(scene.deliver(&[]));
    scene.answer(&mut client, answer);
    assert!(client.1.stats().quic.acknowledged_bytes > 0 && !client.1.quic().is_confirmed());
    let _lost = scene.flight(&mut client);
    scene.talk(&mut client);
    assert!(client.1.quic().is_confirmed() && scene.server().unwrap().quic().is_confirmed());
}

#[test]
fn changed_limits_reject_early_data_and_every_read_can_go_again_with_a_new_table() {
    let changes: [fn(&mut Config); 4] = [
        |config| config.quic.bidi_streams = 4,
        |config| config.quic.uni_streams += 1,
        |config| config.quic.stream_window /= 2,
        |config| config.quic.connection_window /= 2,
    ];
    for change in changes {
        let mut scene = Scene::new();
        scene.edge_config = Config::server().standard();
        scene.edge_config.headers.table_bytes = 512;
        change(&mut scene.edge_config);
        let mut client = scene.dial();
        let early = Vec::from_iter((0..10).map(|number| scene.send(&mut client, &read(number)).unwrap()));
        scene.talk(&mut client);
        assert_eq!(heads(scene.server()), []);
        assert_eq!(Vec::from_iter(failures(Some(&mut client.1)).into_iter().map(|(id, _)| id)), early);

        for (number, rejected) in early.iter().enumerate() {
            let mut tries = (0..10).map(|_| {
                let sent = scene.send(&mut client, &read(number));
                client.1.cancel(*rejected);
                scene.talk(&mut client);
                sent
            });
            let id = tries.find_map(Result::ok).unwrap();
            assert_eq!(heads(scene.server()), [(id, read(number))]);
            let now = scene.now;
            scene.server().unwrap().send_response(now, id, &ok(), true).unwrap();
            scene.talk(&mut client);
            assert_eq!(heads(Some(&mut client.1)), [(id, ok())]);
        }
    }
}

#[test]
fn a_server_that_takes_early_data_under_lower_settings_loses_the_connection() {
    type Change = fn(&mut Config);
    let changes: [(Change, Code); 4] = [
        (|config| config.headers.table_bytes *= 2, Code::DECODER_STREAM_ERROR),
        (|config| config.headers.blocked_streams -= 1, Code::SETTINGS_ERROR),
        (|config| config.headers.section_bytes -= 1, Code::SETTINGS_ERROR),
        (|config| config.headers.compact = false, Code::SETTINGS_ERROR),
    ];
    for (change, expected) in changes {
        let mut scene = Scene::new();
        change(&mut scene.edge_config);
        let mut client: Client<Connection> = scene.dial();
        scene.talk(&mut client);
        let last = events(Some(&mut client.1)).pop();
        assert!(
            matches!(last, Some(Event::Closed(ConnectionError::Violation { code, .. })) if code == expected),
            "{last:?}"
        );
    }
}

#[test]
fn a_server_that_takes_early_data_may_raise_its_limits_and_may_not_lower_them() {
    for (window, is_allowed) in [(120_000, true), (50_000, false)] {
        // This server's TLS takes early data whatever has changed. With no ticket of its store, QUIC reads none.
        let mut scene = Scene::with_tls(|tls| {
            tls.ticketer = Tls::new(NAME, larkwire::tls::provider(), &[]).server.ticketer.clone();
            tls.max_early_data_size = u32::MAX;
        });
        scene.edge_config.quic.stream_window = window;
        scene.edge_config.quic.connection_window *= 4;
        let mut client: Client<Quic> = scene.dial();
        let id = client.1.start(Dir::Bi, &headers(&read(0)));
        let flight = scene.flight(&mut client);
        let answer = scene.deliver(&flight);
        scene.answer(&mut client, answer);
        assert_eq!(scene.server().unwrap().quic().early_data(), EarlyData::Unused);
        assert_eq!((client.1.early_data(), client.1.is_closed()), (EarlyData::Accepted, !is_allowed));
        assert_eq!(client.1.credit(id) > 110_000, is_allowed);
        scene.talk(&mut client);
        assert_eq!(heads(scene.server()).len(), usize::from(is_allowed));
    }
}
