//! Retry and address tokens (RFC 9000 section 8.1).

use std::net::SocketAddr;

use crate::support::*;

fn server() -> Rig {
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.policy = Policy::Retry;
    rig
}

/// Connects, and returns the token from NEW_TOKEN.
fn earn_token(rig: &mut Rig) -> Vec<u8> {
    rig.handshake();
    rig.frames().into_iter().find_map(|it| if let NewToken(token) = it { Some(token) } else { None }).unwrap()
}

/// Whether a new connection with `token` is spared a Retry.
fn is_believed(rig: &mut Rig, token: &[u8], from: SocketAddr) -> bool {
    rig.start_over(b"later id");
    (rig.peer.token, rig.peer.address) = (token.to_vec(), from);
    rig.dial();
    assert_eq!(rig.connection.is_none(), rig.responses.iter().any(|it| it[0] == 0xf0));
    rig.connection.is_some()
}

#[test]
fn a_token_is_bound_to_its_address_and_cannot_be_changed() {
    let mut rig = server();
    let token = earn_token(&mut rig);
    assert!(!is_believed(&mut rig, &token, address(2, 1000)));
    for at in 0..token.len() {
        let mut changed = token.clone();
        changed[at] ^= 1;
        assert!(!is_believed(&mut rig, &changed, address(1, 1000)));
    }
    assert!(is_believed(&mut rig, &token, address(1, 2000)));
}

#[test]
fn a_token_expires() {
    for (hours, is_fresh) in [(5, true), (7, false)] {
        let mut rig = server();
        let token = earn_token(&mut rig);
        rig.now += Duration::from_secs(hours * 3600);
        assert_eq!(is_believed(&mut rig, &token, address(1, 1000)), is_fresh);
    }
}

#[test]
fn a_token_works_once_and_shows_nothing() {
    let mut rig = server();
    let token = earn_token(&mut rig);
    assert!(is_believed(&mut rig, &token, address(1, 1000)));
    let next = earn_token(&mut rig);
    assert!(!is_believed(&mut rig, &token, address(1, 1000)));
    assert!(token.windows(6).all(|part| next.windows(6).all(|other| other != part)));
    assert!(token.windows(4).all(|part| part != [192, 0, 2, 1]));
}

#[test]
fn a_token_that_proves_nothing_leaves_the_limit_in_place() {
    let mut rig = Rig::new(Server, &tls::LONG);
    let token = earn_token(&mut rig);
    assert!(is_believed(&mut rig, &token, address(2, 1000)));
    assert!(rig.monitor.traffic[&address(2, 1000)].1 <= 3600);
}

#[test]
fn a_retry_token_holds_for_one_attempt_from_one_port_for_seconds() {
    let changes: [fn(&mut Rig); 5] = [
        |rig| rig.peer.address = address(1, 1001),
        |rig| rig.peer.address = address(2, 1000),
        |rig| rig.now += ms(16_000),
        |rig| rig.peer.use_initial_id(b"other id"),
        |rig| {
            let id = rig.peer.engine_id.clone();
            rig.send_flight();
            assert!(rig.weigh() > 0);
            rig.peer.levels[0] = Default::default();
            rig.peer.use_initial_id(&id);
            rig.send_in(Initial, [Ping]);
        },
    ];
    for change in changes {
        let mut rig = server();
        rig.dial();
        rig.take_retry();
        change(&mut rig);
        rig.send_flight();
        assert!(rig.connection.is_none());
        assert_eq!(rig.close_code(), Some(Code::INVALID_TOKEN.into()));
    }
}

#[test]
fn initials_may_be_repeated_around_a_retry() {
    let mut rig = server();
    let hello = rig.peer.flight().remove(0);
    let (first, from) = (rig.seal(&hello), rig.peer.address);
    rig.deliver(from, &first);
    rig.deliver(from, &first);
    assert_eq!(rig.responses.len(), 2);
    rig.take_retry();
    assert_ne!(rig.peer.engine_id, hello.destination);
    let hello = rig.peer.flight().remove(0);
    let second = rig.seal(&hello);

    // Copies of both come while the attempt awaits a decision, and after it.
    let (path, out) = (FourTuple::from_remote(from), &mut Vec::new());
    let Some(DatagramEvent::NewConnection(incoming)) = rig.endpoint.handle(rig.now, path, None, &second, out)
    else {
        panic!("no attempt");
    };
    for datagram in [&second, &first, &second] {
        rig.deliver(from, datagram);
    }
    assert!(rig.connection.is_none());
    rig.connection = rig.endpoint.accept(incoming, rig.now, &rig.config, out).ok();
    for datagram in [&first, &second, &first] {
        assert!(!rig.deliver(from, datagram));
    }
    assert!(rig.responses.drain(..).all(|response| response[0] == 0xf0));
    rig.handshake();
    assert!(rig.events.contains(&Event::Connected) && rig.endpoint.open_connections() == 1);
    assert_eq!(rig.peer.engine_parameters().unwrap().bytes(0x10), Some(&hello.destination[..]));
}

#[test]
fn a_client_uses_a_token_once_and_only_for_its_server() {
    let mut rig = Rig::new(Client, &tls::USUAL);
    let tokens_sent = |rig: &mut Rig| {
        rig.start_over(b"");
        rig.dial();
        rig.wait(ms(500));
        let mut tokens: Vec<_> = rig.packets.iter().map(|packet| packet.token.clone()).collect();
        tokens.dedup();
        tokens
    };
    rig.dial();
    crate::handshake::send_retry(&mut rig, b"retry id", b"from a retry");
    assert_eq!(tokens_sent(&mut rig), [b""]);

    rig.handshake();
    rig.send([NewToken(b"for later".to_vec())]);
    let (tls, out) = (rig.peer.configs.client.clone(), &mut Vec::new());
    let (_, mut other) =
        rig.endpoint.connect(rig.now, &rig.config, tls, address(9, 1), "other.test").unwrap();
    other.poll_transmit(rig.now, rig.batch, out).unwrap();
    assert!(out.windows(9).all(|bytes| bytes != b"for later"));
    assert_eq!(tokens_sent(&mut rig), [b"for later"]);
    assert_eq!(tokens_sent(&mut rig), [b""]);
}
