//! Plays three edges' machines through every order of events, around one URL and one payment.
//!
//! An edge may be killed at any step. A pause is any run of steps in which it takes none, and each timer may fire at any time.

use std::collections::{HashSet, VecDeque};

use super::machine::{Action, Event, Machine, Signal};
use super::safeguard::{Safeguard, TAKEN_OUT};

const EDGES: usize = 3;
type Broken = &'static str;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    /// In the order in which they start. One that has exited is `None`.
    edges: Vec<Option<Edge>>,
    has_had_a_write: bool,
    /// An operator has killed or stopped an edge.
    has_fault: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Edge {
    machine: Machine,
    old: Option<Link>,
    new: Option<Link>,
    serves: bool,
    has_served: bool,
    has_ports: bool,
    is_stopping: bool,
    entry: Entry,
    is_frozen: bool,
    is_barred: bool,
    /// The URL was removed after this edge's snapshot began.
    has_changed: bool,
    /// What the old edge said of that as it yielded.
    is_snapshot_outdated: bool,
    may_old_edge_write: bool,
    /// Its route has had a write.
    is_written: bool,
    is_writing: bool,
    refuses_writes: bool,
    has_receipt: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Link {
    peer: usize,
    /// `None` is the link's end.
    unread: VecDeque<Option<Signal>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Entry {
    Absent,
    Current,
    Outdated,
}

impl Edge {
    fn new(machine: Machine) -> Self {
        Self {
            machine,
            old: None,
            new: None,
            serves: false,
            has_served: false,
            has_ports: true,
            is_stopping: false,
            entry: Entry::Absent,
            is_frozen: false,
            is_barred: false,
            has_changed: false,
            is_snapshot_outdated: false,
            may_old_edge_write: false,
            is_written: false,
            is_writing: false,
            refuses_writes: false,
            has_receipt: false,
        }
    }
}

impl World {
    fn edge(&mut self, at: usize) -> &mut Edge {
        self.edges[at].as_mut().expect("it lives")
    }

    fn living(&self) -> impl Iterator<Item = &Edge> {
        self.edges.iter().flatten()
    }

    fn post(&mut self, from: usize, to: Option<usize>, signal: Option<Signal>) {
        let Some(Some(edge)) = to.map(|to| &mut self.edges[to]) else { return };
        for link in [&mut edge.old, &mut edge.new].into_iter().flatten() {
            if link.peer == from && !link.unread.contains(&signal) {
                link.unread.push_back(signal);
            }
        }
    }

    fn exit(&mut self, at: usize) {
        let Some(edge) = self.edges[at].take() else { return };
        for link in [edge.old, edge.new].into_iter().flatten() {
            self.post(at, Some(link.peer), None);
        }
    }

    /// The backend's body changes, and the edge that saw it removes its own copy.
    fn change(&mut self, at: usize) {
        for edge in self.edges.iter_mut().flatten().filter(|edge| edge.entry == Entry::Current) {
            edge.entry = Entry::Outdated;
        }
        self.edge(at).entry = Entry::Absent;
        self.edge(at).has_changed = self.edge(at).new.is_some();
    }

    fn tell(&mut self, at: usize, event: Event) -> Result<(), Broken> {
        for action in self.edge(at).machine.on(event) {
            self.carry_out(at, action)?;
        }
        Ok(())
    }

    fn carry_out(&mut self, at: usize, action: Action) -> Result<(), Broken> {
        let has_fault = self.has_fault;
        let edge = self.edge(at);
        let old = edge.old.as_ref().map(|link| link.peer);
        let new = edge.new.as_ref().map(|link| link.peer);
        match action {
            Action::TellOld(signal) => self.post(at, old, Some(signal)),
            Action::TellNew(signal) => {
                let has_changed = edge.has_changed || edge.is_writing;
                let may_write = edge.is_written || edge.is_writing;
                if signal == Signal::Yielded
                    && let Some(Some(new)) = new.map(|new| &mut self.edges[new])
                {
                    new.is_snapshot_outdated = has_changed;
                    new.may_old_edge_write = may_write;
                }
                self.post(at, new, Some(signal));
            }
            Action::Offer => {
                edge.has_changed = false;
                let entry = if edge.is_frozen || edge.is_written { Entry::Absent } else { edge.entry };
                self.edge(new.expect("one has asked")).entry = entry;
            }
            Action::Refuse(_) | Action::HangUp => {
                edge.new = None;
                self.post(at, new, None);
            }
            Action::FreezeCache => {
                edge.is_frozen = true;
                edge.refuses_writes |= !edge.is_written && !edge.is_writing;
            }
            Action::Retire => edge.serves = false,
            Action::RefuseCachedWrites => edge.refuses_writes = true,
            Action::ClosePorts => edge.has_ports = false,
            Action::Stop if !has_fault && edge.has_receipt => return Err("a receipt is given up"),
            Action::Stop if !edge.is_stopping => {
                edge.is_stopping = true;
                self.tell(at, Event::Stop)?;
            }
            Action::DropOutdated if edge.is_snapshot_outdated => edge.entry = Entry::Absent,
            Action::BarWrittenRoutes => edge.is_barred = edge.may_old_edge_write,
            Action::UnbarCachedRoutes | Action::UnbarAllRoutes => edge.is_barred = false,
            Action::Serve if edge.has_served => return Err("an old edge returns to service"),
            Action::Serve => {
                edge.serves = true;
                edge.has_served = true;
            }
            Action::StartOver => self.exit(at),
            Action::KillOld => {
                let old = old.expect("it has one");
                if !has_fault && self.edges[old].as_ref().is_some_and(|old| old.has_receipt) {
                    return Err("a receipt is given up");
                }
                self.exit(old);
            }
            Action::Stop
            | Action::DropOutdated
            | Action::EndRequests
            | Action::CutRequests
            | Action::ReadPort => {}
        }
        Ok(())
    }

    fn check(&self) -> Result<(), Broken> {
        if self.living().filter(|edge| edge.serves).count() > 1 {
            return Err("two edges serve");
        }
        if self.living().filter(|edge| edge.has_served).count() > 2 && !self.has_fault {
            return Err("three generations overlap");
        }
        if self.living().any(|edge| edge.has_served && !edge.is_frozen && edge.entry == Entry::Outdated) {
            return Err("an outdated body is served");
        }
        Ok(())
    }

    /// Every world that one step of one edge leads to.
    fn steps(&self, next: &mut Vec<World>) -> Result<(), Broken> {
        let mut step = |change: &dyn Fn(&mut World) -> Result<(), Broken>| -> Result<(), Broken> {
            let mut world = self.clone();
            change(&mut world)?;
            world.check()?;
            next.push(world);
            Ok(())
        };
        for (at, edge) in self.edges.iter().enumerate().filter_map(|(at, edge)| Some((at, edge.as_ref()?))) {
            let mut events = vec![Event::Proved, Event::NewIsLate, Event::ClientsHaveMoved];
            if let Some(link) = &edge.old {
                let has_payments = self.edges[link.peer].as_ref().is_some_and(|old| old.has_receipt);
                events.push(Event::OldIsSilent { has_payments });
            }
            if edge.refuses_writes && !edge.is_writing {
                events.push(Event::CachedWritesEnded);
            }
            if edge.machine.has_yielded() {
                events.push(Event::Finished);
            }
            for event in events {
                step(&|world| world.tell(at, event))?;
            }
            if edge.old.as_ref().is_some_and(|link| !link.unread.is_empty()) {
                step(&|world| {
                    let old = &mut world.edge(at).old;
                    let signal = old.as_mut().and_then(|link| link.unread.pop_front()?);
                    old.take_if(|_| signal.is_none());
                    world.tell(at, signal.map_or(Event::OldIsGone, Event::FromOld))
                })?;
            }
            if edge.new.as_ref().is_some_and(|link| !link.unread.is_empty()) {
                step(&|world| {
                    let new = &mut world.edge(at).new;
                    let signal = new.as_mut().and_then(|link| link.unread.pop_front()?);
                    new.take_if(|_| signal.is_none());
                    world.tell(at, signal.map_or(Event::NewIsGone, Event::FromNew))
                })?;
            }
            if edge.machine.takes_calls() && self.edges.len() < EDGES {
                for is_take_over in [true, false] {
                    step(&|world| {
                        let mut new = Edge::new(Machine::proving());
                        new.old = Some(Link { peer: at, unread: VecDeque::new() });
                        world.edge(at).new = Some(Link { peer: world.edges.len(), unread: VecDeque::new() });
                        world.edges.push(Some(new));
                        world.tell(at, Event::Asked { is_take_over })
                    })?;
                }
            }
            let mut act = |is_possible: bool, change: &dyn Fn(&mut World)| {
                if !is_possible {
                    return Ok(());
                }
                step(&|world| {
                    change(world);
                    Ok(())
                })
            };
            let has_clients = edge.has_served && edge.has_ports;
            act(has_clients && !edge.is_barred && !edge.is_frozen, &|world| {
                world.edge(at).entry = Entry::Current
            })?;
            // A purge.
            act(edge.has_served && !edge.is_frozen, &|world| world.change(at))?;
            act(has_clients && !edge.refuses_writes && !self.has_had_a_write, &|world| {
                world.has_had_a_write = true;
                world.edge(at).is_writing = true;
            })?;
            act(edge.is_writing, &|world| {
                world.edge(at).is_writing = false;
                world.edge(at).is_written = true;
                world.change(at);
            })?;
            act(edge.has_receipt, &|world| world.edge(at).has_receipt = false)?;
            let is_done = !edge.has_ports && !edge.is_writing && !edge.has_receipt;
            act(is_done || edge.is_stopping && edge.old.is_none(), &|world| world.exit(at))?;
            act(true, &|world| {
                world.has_fault = true;
                world.exit(at);
            })?;
            if edge.has_served {
                step(&|world| {
                    world.has_fault = true;
                    world.carry_out(at, Action::Stop)
                })?;
            }
        }
        Ok(())
    }
}

/// Returns every world that can be reached, or the first promise that one breaks.
fn search() -> Result<HashSet<World>, Broken> {
    let first = Edge { serves: true, has_served: true, has_receipt: true, ..Edge::new(Machine::serving()) };
    let starts = [false, true].map(|is_written| World {
        edges: vec![Some(Edge { is_written, ..first.clone() })],
        ..World::default()
    });
    let mut seen = HashSet::from(starts.clone());
    let mut queue = VecDeque::from(starts);
    let mut next = Vec::new();
    while let Some(world) = queue.pop_front() {
        world.steps(&mut next)?;
        queue.extend(next.drain(..).filter(|world| seen.insert(world.clone())));
    }
    Ok(seen)
}

#[test]
fn no_order_of_steps_kills_and_pauses_breaks_a_promise() {
    let worlds = search().unwrap();
    println!("{} worlds", worlds.len());
    let third_serves_beside = |other: usize| {
        worlds.iter().any(|world| {
            matches!(world.edges.get(2), Some(Some(third)) if third.serves) && world.edges[other].is_some()
        })
    };
    assert!(third_serves_beside(1), "a further take-over");
    assert!(third_serves_beside(0), "a restart while the old edge finishes");
}

#[test]
fn the_search_notices_each_safeguard_that_is_taken_out() {
    for (safeguard, broken) in [
        (Safeguard::AwaitYield, "two edges serve"),
        (Safeguard::OneWay, "an old edge returns to service"),
        (Safeguard::TwoGenerations, "three generations overlap"),
        (Safeguard::FreezeCache, "an outdated body is served"),
        (Safeguard::DropOutdated, "an outdated body is served"),
        (Safeguard::StartOver, "two edges serve"),
        (Safeguard::BarWrittenRoutes, "an outdated body is served"),
        (Safeguard::BarOutlastsSilence, "an outdated body is served"),
        (Safeguard::AwaitWrites, "an outdated body is served"),
        (Safeguard::RefuseCachedWrites, "an outdated body is served"),
        (Safeguard::MakeWayKeepsReceipts, "a receipt is given up"),
        (Safeguard::SpareReceipts, "a receipt is given up"),
    ] {
        TAKEN_OUT.set(Some(safeguard));
        assert_eq!(search().err(), Some(broken), "{safeguard:?}");
    }
}
