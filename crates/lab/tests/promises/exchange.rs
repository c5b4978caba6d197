//! Well-behaved requests and responses.

use larkwire_h3::{Cause, Code, Config, Event, Malformed, Priority, Recv, SendError, Sensitivity, Timeouts};
use larkwire_lab::link::LinkSpec;
use larkwire_lab::sim::{Pair, Simulation};
use larkwire_lab::workload::{Generator, Kind, Workload};

use crate::harness::*;

#[test]
fn lists_keep_their_order_duplicates_and_never_index_bits() {
    let mut pair: Pair = connect();
    let mut list =
        request("GET", &[("b", "1"), ("cookie", "x=1;y=2"), ("a", "é"), ("b", "1"), ("pin", "1234")]);
    list[8].sensitivity = Sensitivity::NeverIndex;
    for _ in 0..4 {
        let id = send(&mut pair, &list, true);
        run(&mut pair, SECOND);
        assert_eq!(heads(pair.server()), [(id, list.clone())]);
    }
}

#[test]
fn interim_responses_body_and_trailers_arrive_in_order() {
    let mut pair: Pair = connect();
    let id = send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    let (hints, trailers) =
        (fields(&[(":status", "103"), ("link", "</a>")]), fields(&[("grpc-status", "0")]));
    let now = pair.now;
    pair.server().unwrap().send_response(now, id, &hints, false).unwrap();
    respond(&mut pair, id, b"body".to_vec(), false);
    pair.server().unwrap().send_trailers(now, id, &trailers).unwrap();
    run(&mut pair, SECOND);

    let seen = events(pair.client());
    assert!(
        matches!(&seen[..], [.., Event::Interim { fields, .. }, Event::Head { end: false, .. }] if *fields == hints)
    );
    assert!(
        matches!(drain(pair.now, pair.client(), id), (body, Recv::Trailers(got)) if body == b"body" && got == trailers)
    );
    assert!(matches!(drain(pair.now, pair.client(), id).1, Recv::End));
    assert_eq!((pair.client().unwrap().open_requests(), pair.server().unwrap().open_requests()), (0, 0));
}

#[test]
fn a_response_to_head_declares_a_length_and_has_no_body() {
    let mut pair: Pair = connect();
    let id = send(&mut pair, &request("HEAD", &[]), true);
    run(&mut pair, SECOND);
    let (now, head) = (pair.now, fields(&[(":status", "200"), ("content-length", "99")]));
    pair.server().unwrap().send_response(now, id, &head, true).unwrap();
    run(&mut pair, SECOND);
    assert_eq!(heads(pair.client()), [(id, head)]);
}

#[test]
fn we_refuse_to_send_what_the_peer_would_refuse() {
    let mut pair: Pair = connect();
    let id = send(&mut pair, &request("POST", &[("content-length", "2")]), false);
    let (now, client) = (pair.now, pair.client().unwrap());
    assert_eq!(client.send_body(now, id, "abc".into(), false), Err(Malformed::BodyLength.into()));
    assert_eq!(client.send_body(now, id, "a".into(), true), Err(Malformed::BodyLength.into()));
    let mut refusal = |name, value: &str| {
        client.send_request(now, &request("GET", &[(name, value)]), Timeouts::default(), true).unwrap_err()
    };
    assert_eq!(refusal("a", "x\ny"), Malformed::FieldValue.into());
    assert_eq!(refusal("a", &"x".repeat(40_000)), SendError::TooLarge);
}

#[test]
fn an_unread_body_holds_its_sender_back() {
    let mut pair: Pair = connect();
    let (id, upload) = (send(&mut pair, &request("POST", &[]), false), vec![7; 1 << 20]);
    let now = pair.now;
    pair.client().unwrap().send_body(now, id, upload.clone().into(), false).unwrap();
    run(&mut pair, 10 * SECOND);
    assert!(!pair.client().unwrap().can_send(id));
    assert!(pair.up.stats().bytes < u64::from(Config::server().quic.connection_window));

    let mut received = Vec::new();
    for _ in 0..200 {
        received.extend(drain(pair.now, pair.server(), id).0);
        run(&mut pair, SECOND / 10);
    }
    assert!(received == upload);
    assert!(events(pair.client()).iter().any(|event| matches!(event, Event::Writable(_))));
}

#[test]
fn a_cancelled_download_stops_using_the_link() {
    // The smaller one lies whole in the send buffer, and the larger one does not.
    for size in [300_000, 3_000_000] {
        let mut pair: Pair = connect();
        let id = send(&mut pair, &request("GET", &[]), true);
        run(&mut pair, SECOND);
        respond(&mut pair, id, vec![0; size], true);
        run(&mut pair, SECOND / 15);
        pair.client().unwrap().cancel(id);
        run(&mut pair, 5 * SECOND);
        assert!(pair.down.stats().bytes < 200_000, "{:?}", pair.down.stats());
        assert_eq!((pair.server().unwrap().open_requests(), failures(pair.client())), (0, vec![]));
    }
}

#[test]
fn an_early_response_survives_the_end_of_the_upload() {
    let mut pair: Pair = connect();
    let id = send(&mut pair, &request("POST", &[]), false);
    run(&mut pair, SECOND);
    pair.server().unwrap().stop_receiving(id);
    respond(&mut pair, id, b"enough".to_vec(), true);
    run(&mut pair, SECOND);
    assert!(events(pair.client()).iter().any(|event| matches!(event, Event::SendStopped(_))));
    assert!(matches!(drain(pair.now, pair.client(), id), (body, Recv::End) if body == b"enough"));
}

#[test]
fn only_a_rejection_means_not_processed() {
    let mut pair: Pair = connect();
    let [rejected, cancelled] = [(); 2].map(|()| send(&mut pair, &request("POST", &[]), true));
    run(&mut pair, SECOND);
    pair.server().unwrap().reject(rejected);
    pair.server().unwrap().cancel(cancelled);
    run(&mut pair, SECOND);
    let mut seen: Vec<_> =
        failures(pair.client()).into_iter().map(|(id, f)| (id, f.not_processed(), f.cause)).collect();
    seen.sort_by_key(|failure| failure.0);
    let (yes, no) = (Cause::Reset(Code::REQUEST_REJECTED), Cause::Reset(Code::REQUEST_CANCELLED));
    assert_eq!(seen, [(rejected, true, yes), (cancelled, false, no)]);
}

#[test]
fn a_priority_update_reorders_responses_that_are_already_written() {
    let mut pair: Pair = connect();
    let ids = [(); 2].map(|()| send(&mut pair, &request("GET", &[("priority", "u=5")]), true));
    run(&mut pair, SECOND);
    ids.into_iter().for_each(|id| respond(&mut pair, id, vec![0; 150_000], true));
    pair.client().unwrap().set_priority(ids[1], Priority { urgency: Some(3), incremental: false });
    let finished_first = loop {
        assert!(pair.step(pair.now + SECOND));
        if let Some(id) =
            ids.into_iter().find(|&id| matches!(drain(pair.now, pair.client(), id).1, Recv::End))
        {
            break id;
        }
    };
    assert_eq!(finished_first, ids[1]);
}

#[test]
fn a_priority_may_be_spread_over_several_field_lines() {
    let mut pair: Pair = connect();
    send(&mut pair, &request("GET", &[("priority", "u=5"), ("priority", "i")]), true);
    run(&mut pair, SECOND);
    assert!(
        matches!(events(pair.server())[..], [.., Event::Head { profile, .. }] if !profile.is_interactive())
    );
}

#[test]
fn only_requests_that_say_they_are_bulk_are_refused_unread_and_only_for_a_time() {
    let mut pair: Pair = connect_with(LinkSpec::clean(), Config::client().standard(), Config::server());
    // Heads are then read after the update that comes with them.
    pair.server().unwrap().decode_on_demand();
    let (bulk, urgent) = (("priority", "u=5, i"), ("priority", "u=1"));
    // The first round has literals, and later ones refer to the table.
    for _ in 0..4 {
        let until = pair.now + SECOND;
        pair.server().unwrap().refuse_bulk_until(until);
        let tile = send(&mut pair, &request("GET", &[("x-tag", "a"), bulk]), true);
        let others = [&[urgent][..], &[], &[bulk, urgent], &[("prioritx", "u=5")], &[bulk]].map(|extra| {
            let list = request("GET", extra);
            (send(&mut pair, &list, true), list)
        });
        let update = Priority { urgency: Some(1), incremental: false };
        pair.client().unwrap().set_priority(others[4].0, update);
        run(&mut pair, SECOND);
        assert_eq!(heads(pair.server()), others);
        run(&mut pair, SECOND);
        let failures = failures(pair.client());
        assert!(matches!(&failures[..], [(id, failure)] if *id == tile && failure.not_processed()));
    }
    send(&mut pair, &request("GET", &[bulk]), true);
    run(&mut pair, SECOND);
    assert_eq!(heads(pair.server()).len(), 1);
}

#[test]
fn a_simulation_repeats_exactly_from_its_seed() {
    let run = |seed| {
        let workload = Workload::generated(Generator::new(Kind::RushHour, 8, 20 * SECOND, 1));
        Simulation::new(workload, LinkSpec { seed, ..LinkSpec::city() }).run()
    };
    assert!(run(1) == run(1));
    assert!(run(1) != run(2));
}
