//! Acknowledgements, round trips, loss detection and the window (RFC 9002).

use std::collections::VecDeque;

use crate::support::*;

/// Has a PING sent, and returns its number.
fn ping(rig: &mut Rig) -> u64 {
    rig.quic().ping();
    rig.flush();
    rig.packets.last().unwrap().number
}

#[test]
fn an_acknowledgement_of_what_was_never_sent_is_a_violation() {
    for (side, space) in [(Server, Data), (Client, Data), (Server, Handshake), (Client, Initial)] {
        let mut rig = Rig::new(side, &tls::USUAL);
        if space == Data {
            rig.handshake()
        } else {
            rig.dial()
        }
        let next = rig.peer.levels[space as usize].received.last().unwrap() + 1;
        rig.send_in(space, [Frame::ack([next..=next])]);
        assert_eq!(rig.close_code(), Some(Code::PROTOCOL_VIOLATION.into()));
    }
}

#[test]
fn an_acknowledgement_of_a_skipped_number_is_a_violation() {
    for side in SIDES {
        let mut rig = Rig::connected(side);
        rig.transfer(200_000);
        let largest = *rig.peer.levels[2].received.last().unwrap();
        rig.send([Frame::ack([0..=largest])]);
        assert_eq!(rig.close_code(), Some(Code::PROTOCOL_VIOLATION.into()));
    }
}

#[test]
fn packets_that_reuse_a_number_cannot_open_the_window() {
    for is_number_used in [true, false] {
        let mut rig = Rig::connected(Server);
        rig.fill_window();
        let mut draft = rig.peer.draft(Data, [Ping]);
        if is_number_used {
            rig.send_draft(&draft);
        }
        draft.frames = vec![Frame::ack([0..=1 << 24])];
        let (before, unacked) = (rig.quic().stats().sent_bytes, rig.quic().memory().unacked);
        for _ in 0..250 {
            rig.send_draft(&draft);
            rig.wait(ms(1));
        }
        assert!(rig.quic().stats().sent_bytes - before < 5000);
        assert_eq!((rig.is_open(), rig.quic().memory().unacked), (is_number_used, unacked));
        assert!(rig.weigh() < 100_000);
    }
}

#[test]
fn only_the_newest_ranges_of_an_acknowledgement_are_read() {
    let mut rig = standard(Server);
    let numbers: Vec<_> = (0..200).map(|_| ping(&mut rig)).collect();
    let before = rig.quic().stats().lost_packets;
    rig.wait(ms(20));
    rig.send([Frame::ack_of(numbers.iter().copied().step_by(2))]);
    assert!(rig.quic().stats().lost_packets - before >= 200 - 32 - 3);
}

#[test]
fn only_the_first_acknowledgements_of_a_packet_are_read() {
    let mut rig = standard(Server);
    let id = rig.open(Dir::Uni);
    rig.write(id, 0, 100);
    let (old, new) = (Frame::ack([0..=0]), rig.peer.ack(Data).unwrap());
    rig.send([old.clone(), old.clone(), new.clone()]);
    assert_eq!(rig.quic().memory().unacked, 100);
    rig.send([old, new]);
    assert_eq!(rig.quic().memory().unacked, 0);
}

#[test]
fn round_trips_are_measured_as_specified() {
    let mut rig = standard(Server);
    let sample = |rig: &mut Rig, millis, delay_ms: u64| {
        let number = ping(rig);
        rig.now += ms(millis);
        rig.send([Ack { ranges: vec![number..=number], delay: delay_ms * 125, ecn: None }]);
    };
    let probe_timeout = |rig: &mut Rig| {
        ping(rig);
        let timeout = rig.quic().poll_timeout().unwrap() - rig.now;
        rig.now += ms(20);
        timeout
    };
    // A delay that would bring a sample below the least is not taken off, and the least ignores delays.
    (0..100).for_each(|_| sample(&mut rig, 30, 25));
    assert_eq!(rig.quic().min_rtt(), ms(20));
    assert!((ms(55)..ms(57)).contains(&probe_timeout(&mut rig)));
    // Nor is more than `max_ack_delay`.
    (0..100).for_each(|_| sample(&mut rig, 100, 70));
    assert!((ms(100)..ms(102)).contains(&probe_timeout(&mut rig)));
    sample(&mut rig, 10, 0);
    assert_eq!(rig.quic().min_rtt(), ms(10));

    // An acknowledgement of nothing but acknowledgements is no sample.
    ping(&mut rig);
    rig.send([ImmediateAck]);
    let number = rig.packets.last().unwrap().number;
    rig.send([Frame::ack([number..=number])]);
    assert_eq!(rig.quic().min_rtt(), ms(10));
}

#[test]
fn the_timers_have_a_granularity() {
    let mut rig = Rig::connected_with(Server, |rig| rig.peer.parameters.set(0x0b, 0));
    for _ in 0..200 {
        ping(&mut rig);
        rig.ack_in(Data);
    }
    ping(&mut rig);
    assert_eq!(rig.quic().poll_timeout().map(|at| (at - rig.now).as_millis()), Some(1));
    let (second, lost) = (ping(&mut rig), rig.quic().stats().lost_packets);
    rig.send([Frame::ack([second..=second])]);
    assert_eq!(rig.quic().stats().lost_packets, lost);
    rig.packets.clear();
    rig.wait(ms(1));
    assert_eq!((rig.quic().stats().lost_packets, rig.packets.len()), (lost + 1, 0));
}

#[test]
fn probes_pass_a_full_window_back_off_and_declare_nothing_lost() {
    let mut rig = standard(Server);
    rig.fill_window();
    let bytes = rig.packets.iter().map(|packet| packet.sent.size as u64).sum::<u64>();
    assert!(bytes <= rig.quic().stats().window + 8 * 1452, "{bytes}");
    rig.wait(ms(2000));
    assert!(rig.packets.iter().all(Packet::is_eliciting) && rig.quic().stats().lost_packets == 0);

    let mut rig = standard(Server);
    ping(&mut rig);
    rig.wait(ms(2000));
    let gaps: Vec<_> = rig.packets.windows(2).map(|pair| pair[1].at - pair[0].at).collect();
    assert!(gaps.len() > 2 && gaps.windows(2).all(|pair| pair[1] == 2 * pair[0]), "{gaps:?}");
}

#[test]
fn the_back_off_never_overflows() {
    for is_connected in [true, false] {
        let mut rig = Rig::new(Client, &tls::USUAL);
        (rig.config.idle_timeout, rig.config.repair) = (Duration::ZERO, false);
        rig.dial();
        if is_connected {
            rig.handshake();
            ping(&mut rig);
            rig.wait(ms(70_000));
        }
        rig.wait(ms(10_000));
        rig.packets.clear();
        for _ in 0..400 {
            let before = rig.now;
            assert!(rig.step(before + ms(60_000)));
            assert!(rig.now - before >= ms(1999) || rig.packets.len() == 1);
            if is_connected {
                rig.send([Padding(4)]);
            }
        }
        assert!(rig.packets.len() >= 400);
    }
}

#[test]
fn no_probe_timeout_runs_for_data_until_the_handshake_is_confirmed() {
    let mut rig = Rig::new(Client, &tls::USUAL);
    rig.config.repair = false;
    rig.dial();
    rig.send_flight();
    let id = rig.open(Dir::Bi);
    rig.write(id, 0, 100);
    rig.ack_in(Handshake);
    rig.packets.clear();
    rig.wait(ms(5000));
    assert!(rig.packets.is_empty());
    rig.send([HandshakeDone]);
    rig.wait(ms(5000));
    assert!(rig.has_sent(&stream(id, 0, 100, false)));
}

#[test]
fn the_first_window_is_paced() {
    let mut rig = standard(Server);
    let id = rig.open(Dir::Uni);
    rig.write(id, 0, 100_000);
    let at_once = rig.packets.len();
    rig.wait(ms(20));
    assert!(at_once > 0 && 3 * at_once <= 2 * rig.packets.len(), "{at_once} of {}", rig.packets.len());
}

/// A link of 100 kB/s and 40 ms, which drops what would queue for over 50 ms, or marks it.
#[test]
fn the_sender_slows_down_for_losses_and_for_marks() {
    for marks in [false, true] {
        let mut rig = Rig::new(Server, &tls::USUAL);
        rig.dial();
        rig.wait(ms(40));
        rig.ack_in(Handshake);
        rig.send_flight();
        let (id, mut written, mut arrived) = (rig.open(Dir::Uni), 0, Vec::new());
        let (mut counts, mut free_at, mut link, mut late_bytes) = ([0; 3], rig.now, VecDeque::new(), 0);
        for tick in 0..10_000 {
            written += rig.write(id, written, 100_000) as u64;
            rig.wait(ms(1));
            for packet in rig.packets.drain(..).filter(|packet| packet.space == Data) {
                let is_over = free_at > packet.at + ms(50);
                late_bytes += if tick >= 5000 { packet.sent.size } else { 0 };
                if marks || !is_over {
                    free_at = free_at.max(packet.at) + Duration::from_micros(10 * packet.sent.size as u64);
                    link.push_back((free_at + ms(40), is_over, packet));
                }
            }
            while let Some((_, is_marked, packet)) = link.pop_front_if(|(at, ..)| *at <= rig.now) {
                arrived.push(packet.number);
                counts[if is_marked { 2 } else { 0 }] += u64::from(packet.sent.ecn.is_some());
                let Ack { ranges, .. } = Frame::ack_of(arrived.iter().copied()) else { unreachable!() };
                rig.send([Ack { ranges, delay: 0, ecn: Some(counts) }]);
            }
        }
        assert!((250_000..650_000).contains(&late_bytes), "{late_bytes} bytes in 5 s, with marks: {marks}");
    }
}

/// The record of sent packets is full, with nothing in it that could still be acknowledged.
#[test]
fn sending_resumes_when_a_long_flight_of_small_packets_is_lost() {
    let mut rig = standard(Server);
    let id = rig.open(Dir::Uni);
    for offset in 0..1500 {
        rig.write(id, offset, 1);
        rig.wait(Duration::from_micros(20));
    }
    rig.wait(ms(3000));
    rig.peer.levels[2].received = [rig.packets.last().unwrap().number].into();
    (0..100).for_each(|_| rig.round_trip());
    assert_eq!(rig.quic().memory().unacked, 0);
}

#[test]
fn a_rest_frees_the_record_of_a_burst_that_ended_with_losses() {
    let mut rig = standard(Server);
    let numbers: Vec<_> = (0..100).map(|_| ping(&mut rig)).collect();
    rig.wait(ms(20));
    rig.send([Frame::ack_of(numbers[50..].iter().copied())]);
    rig.wait(ms(5000));
    assert!(rig.quic().memory().sent_packets > 0, "the lost packets might only have been overtaken");
    rig.quic().rest();
    assert_eq!(rig.quic().memory().sent_packets, 0);
}
