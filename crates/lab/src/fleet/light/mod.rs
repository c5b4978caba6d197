//! One thread's light phones: real QUIC and HTTP/3 with every body checked, but without the client library.
//!
//! A link knows when a packet will arrive as soon as the packet enters it. So a light phone keeps its own clock, which
//! runs ahead: it reads each packet straight from the socket, while the bytes are in the CPU's cache, at the time at
//! which the packet would have arrived. Only what it sends waits for the real clock. journal/light-phones.md has the gain.

mod phone;
mod sockets;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use larkwire::{Timeouts, net};
use larkwire_h3::Config;
use rustc_hash::FxHashMap;

use self::phone::{LightPhone, Surroundings};
use self::sockets::Sockets;
use super::phone::LATE;
use super::worker::Worker;
use crate::sim::Totals;

/// How long the thread sleeps when its sockets are empty. Each way, a packet is late by half of it on average.
const TICK: Duration = Duration::from_millis(1);
/// A thread polls every socket at every tick.
const MOST_SOCKETS: usize = 4;
/// How often the tally is brought up to date.
const TALLY_PERIOD: Duration = Duration::from_millis(100);

/// When a packet comes off its link, its place in line, its phone's index and its bytes.
type OnUplink = (Instant, u64, usize, Vec<u8>);

struct Crowd {
    phones: Vec<LightPhone>,
    /// Each phone's index, by the number that its connection IDs start with.
    indexes: FxHashMap<u32, usize>,
    /// When each phone is woken. An entry of `alarms` that differs is out of date.
    wake_at: Vec<Option<Instant>>,
    alarms: BinaryHeap<Reverse<(Instant, usize)>>,
    uplinks: BinaryHeap<Reverse<OnUplink>>,
    packets_sent: u64,
    /// No packet crosses a link faster, so a phone's clock may be this far ahead of the real one, or behind it.
    one_way: Duration,
    world: Surroundings,
}

/// Runs the worker's phones to the end, on this thread.
pub(super) fn work(worker: &Worker) -> anyhow::Result<()> {
    let Worker { options, epoch, .. } = worker;
    let link = options.link.as_ref().context("light phones need a link")?;
    let edges = resolve(&options.target.edges)?;
    let mut sockets = Sockets::open((options.sockets / options.threads).clamp(1, MOST_SOCKETS), edges[0])?;
    let protocol = if options.standard { Config::client().standard() } else { Config::client() };
    let phone =
        |&number: &u32| LightPhone::new(number, edges[number as usize % edges.len()], link, *epoch, options);
    let mut crowd = Crowd {
        phones: worker.phones.iter().map(phone).collect(),
        indexes: worker.phones.iter().copied().zip(0..).collect(),
        wake_at: vec![None; worker.phones.len()],
        alarms: BinaryHeap::new(),
        uplinks: BinaryHeap::new(),
        packets_sent: 0,
        one_way: link.rtt / 2,
        world: Surroundings {
            options: options.clone(),
            protocol: protocol.into(),
            totals: Totals::default(),
            news: Vec::new(),
            sent: Vec::new(),
        },
    };
    (0..crowd.phones.len()).for_each(|index| crowd.after_run(index));

    let Timeouts { head, body_stall } = options.target.timeouts;
    let give_up_at = *epoch + options.workload.duration() + head + body_stall;
    let (mut tally_at, mut is_stopped, mut done) = (*epoch, false, 0);
    while done < crowd.phones.len() && Instant::now() < give_up_at {
        let has_more = crowd.receive(&mut sockets);
        let now = Instant::now();
        crowd.wake(now);
        crowd.send(now, &sockets);
        if now >= tally_at {
            tally_at = now + TALLY_PERIOD;
            if worker.stop.is_cancelled() && !std::mem::replace(&mut is_stopped, true) {
                crowd.phones.iter_mut().for_each(LightPhone::stop);
            }
            done += crowd.phones[done..].iter_mut().map_while(|phone| phone.is_done().then_some(())).count();
        }
        if !crowd.world.news.is_empty() {
            worker.tally.lock().hear(crowd.world.news.drain(..));
        }
        if !has_more {
            std::thread::sleep(TICK);
        }
    }

    for index in 0..crowd.phones.len() {
        crowd.phones[index].leave(Instant::now(), &mut crowd.world);
        crowd.after_run(index);
    }
    while !crowd.uplinks.is_empty() {
        std::thread::sleep(TICK);
        crowd.send(Instant::now(), &sockets);
    }
    let mut tally = worker.tally.lock();
    tally.hear(crowd.world.news.drain(..));
    tally.add_totals(&crowd.world.totals);
    Ok(())
}

fn resolve(edges: &[String]) -> anyhow::Result<Vec<SocketAddr>> {
    let first_address = |edge: &String| edge.to_socket_addrs()?.next().context("it has no address");
    let resolve = |edge| first_address(edge).with_context(|| format!("cannot look up {edge}"));
    let edges: Vec<SocketAddr> = edges.iter().map(resolve).collect::<anyhow::Result<_>>()?;
    let is_ipv4 = edges.first().context("light phones need an edge")?.is_ipv4();
    ensure!(edges.iter().all(|edge| edge.is_ipv4() == is_ipv4), "light phones need edges of one IP version");
    Ok(edges)
}

impl Crowd {
    fn receive(&mut self, sockets: &mut Sockets) -> bool {
        sockets.receive(|packets| {
            let now = Instant::now();
            let mut last = None;
            for packet in packets {
                let Some(&index) = net::tag_of(packet).and_then(|number| self.indexes.get(&number)) else {
                    continue;
                };
                if let Some(other) = last.replace(index).filter(|other| *other != index) {
                    self.after_run(other);
                }
                self.phones[index].receive(now, packet, &mut self.world);
            }
            last.into_iter().for_each(|index| self.after_run(index));
        })
    }

    /// A phone is woken when its next event is due, and runs ahead as far as it may, which spares it later wakes.
    fn wake(&mut self, now: Instant) {
        while let Some(&Reverse((at, index))) = self.alarms.peek().filter(|alarm| alarm.0.0 <= now) {
            self.alarms.pop();
            if self.wake_at[index].take_if(|wanted| *wanted == at).is_none() {
                continue;
            }
            if self.phones[index].due().is_some_and(|due| due <= now) {
                self.phones[index].run_until(now + self.one_way, &mut self.world);
            }
            self.after_run(index);
        }
    }

    fn send(&mut self, now: Instant, sockets: &Sockets) {
        while self.uplinks.peek().is_some_and(|packet| packet.0.0 <= now) {
            let Some(Reverse((due, _, index, packet))) = self.uplinks.pop() else { break };
            let phone = &self.phones[index];
            sockets.send(phone.number(), phone.edge(), &packet);
            if now - due > LATE {
                self.world.totals.count("packets_sent_late", 1);
            }
        }
    }

    /// An alarm that is too early stays, since most are put off again before they ring.
    fn after_run(&mut self, index: usize) {
        for (at, packet) in self.world.sent.drain(..) {
            self.packets_sent += 1;
            self.uplinks.push(Reverse((at, self.packets_sent, index, packet)));
        }
        if let Some(due) = self.phones[index].due()
            && self.wake_at[index].is_none_or(|set| due < set)
        {
            self.wake_at[index] = Some(due);
            self.alarms.push(Reverse((due, index)));
        }
    }
}
