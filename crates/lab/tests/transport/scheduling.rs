//! Who goes first, and that nobody waits for ever.

use larkwire_h3::quic::Config;
use larkwire_lab::link::{LinkSpec, Rates};

use crate::end::Stack;
use crate::net::{Ask, Net, ms, percentile, secs};

fn warm(spec: LinkSpec) -> Net {
    let mut net = Net::with_phone(spec);
    net.time(Ask { up: 300_000, down: 1_000_000, urgency: None });
    net
}

#[test]
fn with_no_signal_small_messages_pass_large_ones_in_both_directions() {
    let mut net = warm(LinkSpec::clean());
    for _ in 0..4 {
        net.ask(0, Ask::download(20_000_000));
        net.ask(0, Ask::upload(20_000_000));
    }
    let waits: Vec<_> = (0..100).map(|_| net.time(Ask::RIDE)).collect();
    assert!(waits.iter().all(|wait| *wait < ms(260)), "{waits:.0?}");
}

#[test]
fn a_stated_urgency_outranks_size() {
    let mut net = warm(LinkSpec::clean());
    let lesser: Vec<_> =
        (0..10).map(|_| net.ask(0, Ask { urgency: Some(5), ..Ask::download(30_000) })).collect();
    net.time(Ask { urgency: Some(1), ..Ask::download(150_000) });
    assert!(lesser.iter().filter(|&&tile| net.flows[0].exchanges[tile].wait.is_some()).count() <= 2);
}

#[test]
fn tiles_share_the_link_with_a_download_of_the_same_urgency() {
    let mut net = warm(LinkSpec::clean());
    net.ask(0, Ask::download(50_000_000));
    net.run(secs(2));
    let tiles: Vec<_> = (0..40).map(|_| net.ask(0, Ask::download(8_000))).collect();
    let slowest = percentile(tiles.into_iter().map(|tile| net.finish(tile)), 1.0);
    assert!(slowest < secs(1), "{slowest:?}");
}

#[test]
fn rides_never_run_out_of_credit_behind_responses_that_are_not_read() {
    let mut net = Net::with_phone(LinkSpec::clean());
    net.flows[0].unread = (0..3).map(|_| net.ask(0, Ask::download(2_000_000))).collect();
    net.run(secs(8));
    for _ in 0..500 {
        assert!(net.time(Ask::RIDE) < ms(150));
    }
}

#[test]
fn a_response_that_is_not_read_holds_up_nobody() {
    let mut client = Config::client();
    (client.stream_window, client.connection_window, client.receive_limit) = (100_000, 400_000, 0);
    let mut net = Net::new(LinkSpec::clean());
    net.add(Stack::Larkwire(client), Stack::Larkwire(Config::server()));
    // Together they want more than the connection's credit.
    net.flows[0].unread = (0..5).map(|_| net.ask(0, Ask::download(1_000_000))).collect();
    net.run(secs(5));
    for _ in 0..20 {
        assert!(net.time(Ask::RIDE) < ms(150));
    }
}

#[test]
fn a_flood_of_urgent_requests_leaves_tiles_their_share_and_repair_keeps_to_its_budget() {
    const RATE: f64 = 250_000.0;
    let mut net = warm(LinkSpec { rates: Rates { up_kbit: 4_000, down_kbit: 2_000 }, ..LinkSpec::city() });
    let (start, before) = (net.now, net.server().stats().repair_bytes);
    let tiles: Vec<_> =
        (0..60).map(|_| net.ask(0, Ask { urgency: Some(5), ..Ask::download(10_000) })).collect();
    // Twice what the link carries.
    while tiles.iter().any(|&tile| net.flows[0].exchanges[tile].wait.is_none()) && net.now - start < secs(60)
    {
        net.ask(0, Ask { up: 50, down: 1_000, urgency: Some(0) });
        net.run(ms(2));
    }
    let seconds = (net.now - start).as_secs_f64();
    let (share, repair) = (600_000.0 / seconds / RATE, (net.server().stats().repair_bytes - before) as f64);
    println!("tiles had {share:.2} of the link, and repair {:.2}", repair / seconds / RATE);
    assert!(share > 0.15, "{share:.2}");
    assert!(repair < 0.25 * RATE * seconds + 24.0 * 1024.0);
}

#[test]
fn two_hundred_requests_can_be_in_flight_at_300_ms() {
    let mut net = Net::with_phone(LinkSpec { rtt: ms(300), ..LinkSpec::clean() });
    net.time(Ask::RIDE);
    for _ in 0..4_000 {
        net.ask(0, Ask { up: 60, down: 200, urgency: None });
        net.run(ms(3) / 2);
    }
    net.run(secs(2));
    let median = percentile(net.flows[0].waits(|_| true), 0.5);
    assert!(median < ms(380), "{median:?}");
}

#[test]
fn the_send_buffer_holds_against_a_peer_that_stops_acknowledging() {
    const SEND_BUFFER: usize = 480 * 1024;
    let mut net = warm(LinkSpec::clean());
    net.server().set_send_buffer(SEND_BUFFER);
    for _ in 0..90 {
        net.ask(0, Ask::download(1_000_000));
    }
    net.run(ms(300));
    net.meddler = Some(Box::new(|_, _, _| crate::net::Meddle::Drop));
    net.run(secs(5));
    assert!((SEND_BUFFER / 2..=SEND_BUFFER).contains(&net.server().memory().unacked));
}

#[test]
fn the_record_of_packets_in_flight_is_reported_until_they_are_settled() {
    let mut net = warm(LinkSpec::clean());
    let download = net.ask(0, Ask::download(1_000_000));
    net.run(ms(500));
    assert!(net.server().memory().sent_packets > 4096);
    net.finish(download);
    net.run(secs(2));
    assert_eq!(net.server().memory().sent_packets, 0);
}

#[test]
fn short_responses_pass_long_ones_that_were_asked_for_with_them_but_not_earlier_ones() {
    let mut net = warm(LinkSpec::clean());
    let ask = |net: &mut Net, count, bytes| -> Vec<_> {
        (0..count).map(|_| net.ask(0, Ask::download(bytes))).collect()
    };
    let long = ask(&mut net, 20, 18_000);
    let short = ask(&mut net, 20, 2_000);
    net.run(ms(100));
    let later = ask(&mut net, 20, 2_000);
    net.run(secs(2));
    let ends = |group: &[usize]| {
        let exchanges = group.iter().map(|&index| &net.flows[0].exchanges[index]);
        exchanges.map(|exchange| exchange.started + exchange.wait.unwrap()).collect::<Vec<_>>()
    };
    let last_short = ends(&short).into_iter().max().unwrap();
    assert!(ends(&long).iter().filter(|end| **end < last_short).count() <= 2);
    assert!(ends(&long).iter().max() <= ends(&later).iter().min());
}

#[test]
fn large_transfers_leave_less_urgent_messages_some_of_the_credit_and_the_buffer() {
    for ask in [Ask::upload, Ask::download] {
        let mut net = warm(LinkSpec::city());
        for _ in 0..4 {
            net.ask(0, ask(50_000_000));
        }
        net.run(secs(2));
        for bytes in [0, 1_500, 20_000] {
            let wait = net.time(Ask { urgency: Some(7), ..ask(bytes + 1) });
            assert!(wait < secs(4), "{bytes} bytes: {wait:?}");
        }
    }
}
