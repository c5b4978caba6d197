//! Which packets for an unknown connection ID earn a stateless reset.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::BytesMut;
use larkwire_h3::quic::{DatagramEvent, FourTuple};
use larkwire_lab::link::{Direction, LinkSpec};

use crate::end::End;
use crate::net::{Ask, Meddle, Net, address, ms, secs};

#[derive(Debug, PartialEq)]
enum Fate {
    Delivered,
    Ignored,
    Reset,
}

/// A phone that has just retired its connection ID, and a packet from before that.
fn moved() -> (Net, BytesMut) {
    let mut net = Net::with_phone(LinkSpec::clean());
    net.time(Ask::RIDE);
    let longest = Rc::new(RefCell::new(BytesMut::new()));
    let seen = longest.clone();
    net.meddler = Some(Box::new(move |direction, datagram, _| {
        if direction == Direction::Up && datagram.len() > seen.borrow().len() {
            seen.replace(datagram.into());
        }
        Meddle::Pass
    }));
    net.run(ms(500));
    longest.take();
    net.time(Ask::RIDE);
    let straggler = longest.take();
    assert_eq!(arrive(&mut net, &straggler), Fate::Delivered);
    net.flows[0].address = address(9, 50_000);
    let now = net.now;
    net.client().network_changed(now);
    net.time(Ask::RIDE);
    net.run(ms(300));
    (net, straggler)
}

fn arrive(net: &mut Net, datagram: &BytesMut) -> Fate {
    let End::Larkwire(_, endpoint, _) = &mut net.flows[0].server else { unreachable!() };
    let path = FourTuple::from_remote(address(2, 50_000));
    match endpoint.handle(net.now, path, None, datagram, &mut Vec::new()) {
        Some(DatagramEvent::Response(_)) => Fate::Reset,
        Some(_) => Fate::Delivered,
        None => Fate::Ignored,
    }
}

#[test]
fn a_retired_id_is_not_reset_until_its_stragglers_have_had_time_to_arrive() {
    let (mut net, straggler) = moved();
    assert_eq!(arrive(&mut net, &straggler), Fate::Ignored);
    let mut stranger = straggler.clone();
    stranger[1] ^= 1;
    assert_eq!(arrive(&mut net, &stranger), Fate::Reset);
    net.run(secs(2));
    assert_eq!(arrive(&mut net, &straggler), Fate::Reset);
}

#[test]
fn the_ids_of_a_connection_that_is_gone_are_reset_at_once() {
    let (mut net, straggler) = moved();
    let End::Larkwire(_, endpoint, live) = &mut net.flows[0].server else { unreachable!() };
    let (handle, _) = live.take().unwrap();
    endpoint.remove(handle);
    assert_eq!(arrive(&mut net, &straggler), Fate::Reset);
}
