//! One lost packet with no stream's data in it, or with another stream's, delays nothing.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkwire_h3::quic::Config;
use larkwire_lab::link::{Direction, LinkSpec, RateChange, Rates};

use crate::end::Stack;
use crate::net::{Ask, Meddle, Net, ms, percentile, secs};

/// The delay of an acknowledgement, and a packet's time on the link.
const ALLOWED: Duration = ms(28);

/// Counts the datagrams that go in `direction` from now on, and loses number `lost`.
fn lose(net: &mut Net, direction: Direction, lost: Option<usize>) -> Rc<Cell<usize>> {
    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    net.meddler = Some(Box::new(move |way, _, _| {
        let is_lost = way == direction && Some(count.replace(count.get() + 1)) == lost;
        if is_lost { Meddle::Drop } else { Meddle::Pass }
    }));
    sent
}

#[test]
fn a_lost_grant_of_credit_delays_no_upload() {
    // When the server has read each upload, and how many datagrams it has sent by the last.
    let run = |lost, is_measured, repair| {
        let rates = Rates { up_kbit: 5_000, down_kbit: 20_000 };
        let mut net = Net::new(LinkSpec { rtt: ms(300), jitter: ms(0), rates, ..LinkSpec::clean() });
        let (mut phone, mut edge) = (Config::client(), Config::server());
        (phone.repair, edge.repair) = (repair, repair);
        net.add(Stack::Larkwire(phone), Stack::Larkwire(edge));
        // On a measured link it is credit that holds the uploads back, and on a new one the congestion window too.
        if is_measured {
            net.time(Ask::upload(2_000_000));
        }
        net.run(secs(1));
        let (sent, start) = (lose(&mut net, Direction::Down, lost), net.now);
        (0..30).for_each(|_| _ = net.ask(0, Ask::upload(15_000)));
        let mut arrivals = Vec::new();
        while arrivals.len() < 30 {
            net.run(ms(2));
            let count =
                net.flows[0].exchanges[is_measured.into()..].iter().filter(|upload| upload.runs > 0).count();
            arrivals.resize(count, net.now - start);
        }
        (arrivals, sent.get())
    };
    let mut late = Vec::new();
    for (is_measured, repair) in [(false, true), (true, true), (false, false), (true, false)] {
        let run = |lost| run(lost, is_measured, repair);
        let (clean, datagrams) = run(None);
        for lost in 0..datagrams {
            let slips =
                run(Some(lost)).0.into_iter().zip(&clean).map(|(at, clean)| at.saturating_sub(*clean));
            let slip = percentile(slips, 1.0);
            if slip > ALLOWED {
                late.push(format!("measured {is_measured}, repair {repair}: datagram {lost} cost {slip:?}"));
            }
        }
    }
    assert!(late.is_empty(), "{late:#?}");
}

#[test]
fn on_a_link_that_has_stalled_a_lost_packet_or_acknowledgement_holds_up_no_later_tiles() {
    let tile = Ask { urgency: Some(5), ..Ask::download(5_000) };
    let screen = |net: &mut Net| {
        let tiles: Vec<_> = (0..30).map(|_| net.ask(0, tile)).collect();
        percentile(tiles.into_iter().map(|tile| net.finish(tile)), 0.5)
    };
    let run = |direction, lost, pause| {
        let usual = LinkSpec::clean().rates;
        let rate_changes = vec![
            RateChange { at: ms(3_000), rates: Rates { down_kbit: 1, ..usual } },
            RateChange { at: ms(3_560), rates: usual },
        ];
        let (jitter, queue_bytes) = (ms(0), Some(1_000_000));
        let mut net = Net::with_phone(LinkSpec { rate_changes, jitter, queue_bytes, ..LinkSpec::clean() });
        let start = net.now;
        screen(&mut net);
        net.run(start + ms(3_001) - net.now);
        assert!(net.time(Ask::RIDE) > ms(500));
        net.run(secs(2));
        let sent = lose(&mut net, direction, lost);
        net.ask(0, tile);
        net.run(pause);
        let sent = sent.get();
        (screen(&mut net), sent)
    };
    for direction in [Direction::Down, Direction::Up] {
        for pause in [200, 280, 360].map(ms) {
            let (clean, datagrams) = run(direction, None, pause);
            // The first that goes up is the lone tile's request. Sent again, it would compete with the others.
            for lost in usize::from(direction == Direction::Up)..datagrams {
                let slip = run(direction, Some(lost), pause).0.saturating_sub(clean);
                assert!(slip <= ALLOWED, "{direction:?} {lost} delayed tiles {pause:?} later by {slip:?}");
            }
        }
    }
}
