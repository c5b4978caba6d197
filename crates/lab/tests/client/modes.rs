//! An app turns UDP off and on while it runs.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use http::Version;
use larkwire::client::{Mode, Recorder};
use larkwire::payment::{KEY, STAMP};
use tokio::time::Instant;

use crate::world::{Phone, World, get, ok, pass, post, slowly, unkeyed_post};

async fn protocol(phone: &Phone) -> Version {
    phone.client.send(get()).await.unwrap().version()
}

#[tokio::test(start_paused = true)]
async fn a_client_that_starts_without_udp_sends_none_even_when_its_edge_dies() {
    let mut world = World::new(2, slowly).on_both_wires();
    let phone = world.phone();
    let datagrams = Arc::new(AtomicUsize::new(0));
    let count = datagrams.clone();
    phone.radio.set_tap(move |_, _| _ = count.fetch_add(1, SeqCst));
    phone.client.set_mode(Mode::TcpOnly).unwrap();
    let began = Instant::now();
    phone.client.connect().await.unwrap();
    assert!(began.elapsed() < 4 * world.link.rtt, "{:?}", began.elapsed());
    for round in 0..60 {
        if round == 30 {
            world.kill(phone.edge());
        }
        assert_eq!(protocol(&phone).await, Version::HTTP_2);
    }
    assert_eq!(datagrams.load(SeqCst), 0);
}

#[tokio::test(start_paused = true)]
async fn a_switch_holds_from_the_next_request_and_can_be_taken_back() {
    let world = World::new(2, async |_, _| ok()).on_both_wires();
    let phone = world.connected_phone().await;
    for mode in [Mode::TcpOnly, Mode::Off] {
        assert_eq!(protocol(&phone).await, Version::HTTP_3);
        phone.client.set_mode(mode).unwrap();
        for _ in 0..20 {
            assert_eq!(protocol(&phone).await, Version::HTTP_2);
            pass(1000).await;
        }
        phone.client.set_mode(Mode::Larkwire).unwrap();
        protocol(&phone).await;
        pass(3000).await;
    }
    assert_eq!(protocol(&phone).await, Version::HTTP_3);
}

#[tokio::test(start_paused = true)]
async fn open_requests_outlive_a_switch_and_only_those_that_may_be_repeated_are() {
    let world = World::new(1, slowly).on_both_wires();
    let phone = world.connected_phone().await;
    let recorder = Recorder::default();
    let mut write = unkeyed_post();
    write.extensions_mut().insert(recorder.clone());
    let caught = [phone.fetch(write), phone.fetch(post())];
    pass(300).await;
    phone.client.set_mode(Mode::TcpOnly).unwrap();
    for request in caught {
        assert_eq!(request.await.unwrap().unwrap(), "ok");
    }
    assert_eq!(recorder.read().unwrap().attempts.len(), 1);
    let payments =
        Vec::from_iter(world.seen().into_iter().filter(|(_, head)| head.headers.contains_key(KEY)));
    let [(_, first), (_, second)] = &payments[..] else { panic!("two attempts") };
    assert_eq!([first.version, second.version], [Version::HTTP_3, Version::HTTP_2]);
    assert!([KEY, STAMP].iter().all(|name| first.headers[name] == second.headers[name]));
}

#[tokio::test(start_paused = true)]
async fn a_switch_at_any_moment_of_a_dial_loses_no_request() {
    for wait_ms in (0..200).step_by(10) {
        let world = World::new(2, slowly).on_both_wires();
        let phone = world.phone();
        let caught = phone.fetch(unkeyed_post());
        pass(wait_ms).await;
        phone.client.set_mode(Mode::Off).unwrap();
        let answer = tokio::time::timeout(Duration::from_secs(2), caught).await.unwrap();
        assert!(answer.unwrap().unwrap() == "ok" && world.seen().len() == 1, "{wait_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_with_no_tcp_keeps_its_mode() {
    let client = World::new(1, slowly).phone().client;
    assert!(client.set_mode(Mode::Off).is_err());
    assert_eq!(client.mode(), Mode::Larkwire);
}
