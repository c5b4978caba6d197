//! Drives the machine of an edge that serves, or has served.

use std::collections::VecDeque;
use std::future::pending;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use larkwire_server::Feeds;
use rustix::process::{PidfdFlags, Signal as Kill, getpid, pidfd_open, pidfd_send_signal};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::TICK;
use super::arrival::{Arrival, OldEdge, pulse};
use super::link::{Door, Link, unexpected};
use super::machine::{Action, Event, Machine, Refusal, Signal};
use super::message::{Hello, Note, Offer, Service, VERSION};
use crate::cache::Bars;
use crate::running::Running;

/// An old edge that hangs keeps all packets from the new one.
const OLD_SILENT_TICKS: u32 = 20;
/// A new edge says nothing while it proves itself.
const NEW_SILENT_TICKS: u32 = 60;
/// Two edges notice an outage of their ledger, or its end, within this many ticks of each other.
const CUT_OFF_TICKS: u32 = 20;
/// How long a caller has to say hello, and to take an offer.
const CALL_LIMIT: Duration = Duration::from_secs(15);
/// Clients are told to move within 10 s, and then need a handshake.
const MOVING_TIME: Duration = Duration::from_secs(15);

/// What the program that runs an edge is asked to do. See [`Edge::next_call`](crate::Edge::next_call).
#[derive(Debug)]
pub enum Call {
    /// Another edge has the ports. [Drain](crate::Edge::drain) this one, and exit.
    Leave,
    /// Another process [asks](crate::Edge::ask_for_reload) for a reload.
    Reload {
        /// What it knows its own program and arguments by.
        launch: Vec<u8>,
        /// Takes whether this edge now runs as that program would, or why the new settings are refused.
        answer: oneshot::Sender<Result<bool, String>>,
    },
}

pub(crate) struct Succession {
    edge: Arc<Running>,
    machine: Machine,
    /// Absent if its name was taken, and once the ports are closed.
    door: Option<Arc<Door>>,
    admin: Option<Arc<TcpListener>>,
    old: Option<OldEdge>,
    new: Option<NewEdge>,
    bars: Bars,
    /// What the cache said as it froze.
    cache: Vec<u8>,
    calls: mpsc::UnboundedSender<Call>,
    events: VecDeque<Event>,
    tasks: JoinSet<Option<Event>>,
}

struct NewEdge {
    link: Link,
    workers: usize,
    feeds: Option<Feeds>,
    silent_ticks: u32,
    /// For how long it has been able to use every shard that this edge cannot.
    cut_off_ticks: u32,
}

impl Succession {
    pub(crate) fn new(
        edge: Arc<Running>,
        arrival: Option<Arrival>,
        admin: Arc<TcpListener>,
        calls: mpsc::UnboundedSender<Call>,
    ) -> Self {
        let (machine, old, door, bars) = match arrival {
            Some(Arrival { machine, old, door, bars, .. }) => (machine, Some(old), Ok(door), bars),
            None => (Machine::serving(), None, Door::open(edge.server.local_addr()), Bars::default()),
        };
        let door = door.and_then(Door::claim).map(Arc::new);
        if let Err(error) = &door {
            tracing::warn!(%error, "no edge will be able to take over from this one");
        }
        if old.is_none() {
            edge.old_edge_gone.cancel();
        }
        let mut tasks = JoinSet::new();
        let draining = edge.draining.clone();
        tasks.spawn(async move {
            draining.cancelled().await;
            Some(Event::Stop)
        });
        let events = VecDeque::new();
        Self {
            edge,
            machine,
            door: door.ok(),
            admin: Some(admin),
            old,
            new: None,
            bars,
            cache: Vec::new(),
            calls,
            events,
            tasks,
        }
    }

    pub(crate) async fn run(mut self) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut caller: Option<BoxFuture<'static, (Link, Hello)>> = None;
        loop {
            match &self.door {
                Some(door) if self.machine.takes_calls() => {
                    let calls = (!self.machine.has_yielded()).then(|| self.calls.clone());
                    caller.get_or_insert_with(|| Box::pin(next_caller(door.clone(), calls)));
                }
                _ => caller = None,
            }
            tokio::select! {
                biased;
                Some(Ok(event)) = self.tasks.join_next() => self.events.extend(event),
                note = or_never(self.new.as_ref().map(|new| new.link.receive())) => self.hear_new(note),
                note = or_never(self.old.as_ref().map(|old| old.link.receive())) => self.hear_old(note),
                _ = ticks.tick() => self.tick(),
                (link, hello) = or_never(caller.as_mut()) => {
                    caller = None;
                    let workers = hello.workers as usize;
                    self.new = Some(NewEdge { link, workers, feeds: None, silent_ticks: 0, cut_off_ticks: 0 });
                    self.events.push_back(Event::Asked { is_take_over: hello.is_take_over });
                }
            }
            while let Some(event) = self.events.pop_front() {
                for action in self.machine.on(event) {
                    self.carry_out(action).await;
                }
            }
        }
    }

    fn hear_old(&mut self, note: io::Result<Note>) {
        let old = self.old.as_mut().expect("it has spoken");
        old.silent_ticks = 0;
        match note {
            Ok(Note::Step(step)) => self.events.extend(Signal::try_from(step.signal).map(Event::FromOld)),
            Ok(Note::Pulse(pulse)) => {
                old.has_payments = pulse.has_payments;
                self.edge.parts.cache.adopt_late_writes(&pulse.late_writes);
            }
            Ok(_) => {}
            Err(_) => {
                self.old = None;
                self.edge.old_edge_gone.cancel();
                self.events.push_back(Event::OldIsGone);
            }
        }
    }

    fn hear_new(&mut self, note: io::Result<Note>) {
        let new = self.new.as_mut().expect("it has spoken");
        new.silent_ticks = 0;
        match note {
            // It may have died while this edge was paused.
            Ok(Note::Step(step)) if step.signal == Signal::Ready as i32 && new.link.is_closed() => {}
            Ok(Note::Step(step)) => self.events.extend(Signal::try_from(step.signal).map(Event::FromNew)),
            Ok(Note::Pulse(pulse)) => {
                let ours = self.edge.parts.payments.ledger.shards_available();
                let is_cut_off = ours.contains(&false)
                    && (0..ours.len()).all(|shard| ours[shard] || pulse.shards_up.get(shard) == Some(&true));
                new.cut_off_ticks = if is_cut_off { new.cut_off_ticks + 1 } else { 0 };
            }
            Ok(_) => {}
            Err(error) => {
                self.fail(&error.to_string());
                self.events.push_back(Event::NewIsGone);
            }
        }
    }

    fn tick(&mut self) {
        if let Some(old) = &mut self.old {
            old.link.pulse(pulse(&self.edge.parts));
            old.silent_ticks += 1;
            if old.silent_ticks > OLD_SILENT_TICKS {
                self.events.push_back(Event::OldIsSilent { has_payments: old.has_payments });
            }
        }
        if let Some(new) = &mut self.new {
            new.link.pulse(pulse(&self.edge.parts));
            new.silent_ticks += 1;
            if new.silent_ticks > NEW_SILENT_TICKS {
                self.events.push_back(Event::NewIsLate);
            }
            // As after a change of the ledger's address or password. No wait would store this edge's receipts.
            if new.cut_off_ticks > CUT_OFF_TICKS && self.door.is_none() && !self.edge.draining.is_cancelled()
            {
                tracing::warn!("this edge cannot reach the ledger, and the new one can, so this one stops");
                _ = self.calls.send(Call::Leave);
            }
        }
    }

    async fn carry_out(&mut self, action: Action) {
        let edge = self.edge.clone();
        match action {
            Action::TellOld(signal) => {
                if signal == Signal::MakeWay {
                    tracing::info!(
                        "a take-over waits for the edge before this one to end, and to store its receipts"
                    );
                }
                self.old.iter().for_each(|old| old.link.signal(signal, Vec::new()));
            }
            Action::TellNew(signal) => {
                if signal == Signal::WritesEnded {
                    self.tell_of_late_writes();
                }
                self.new.iter().for_each(|new| new.link.signal(signal, self.cache.clone()))
            }
            Action::Offer => {
                let offer = timeout(CALL_LIMIT, self.offer()).await;
                if let Err(error) = offer.unwrap_or_else(|late| Err(late.into())) {
                    self.fail(&error.to_string());
                    self.events.push_back(Event::NewIsGone);
                }
            }
            Action::Refuse(Refusal::Serving) => drop(self.new.take().map(|new| new.link.refuse("it serves"))),
            Action::Refuse(Refusal::Stopping) => {
                self.fail("it is stopping. Start this one when it has exited")
            }
            Action::Refuse(Refusal::Late) => self.fail("the new edge was not ready in time"),
            Action::Refuse(Refusal::OldestHangs) => {
                self.fail("the edge before it hangs, and may hold receipts. Wake that one, or kill it");
            }
            Action::HangUp => self.new = None,
            Action::FreezeCache => self.cache = edge.parts.cache.freeze(),
            Action::Retire => self.retire(),
            Action::RefuseCachedWrites => self.after(Some(Event::CachedWritesEnded), async move {
                edge.parts.cache.end_cached_writes().await;
            }),
            Action::EndRequests => self.after(Some(Event::Finished), async move {
                tracing::info!(
                    "a further take-over waits, so this edge's requests have `drain_timeout` left"
                );
                edge.make_way().await;
            }),
            Action::CutRequests => self.after(Some(Event::Finished), async move {
                tracing::warn!("this edge hung for so long that the new one has gone on without it");
                edge.end_requests(Duration::ZERO).await;
            }),
            Action::ClosePorts => {
                debug_assert!(edge.yielded.is_cancelled());
                self.door = None;
                let calls = self.calls.clone();
                self.after(None, async move {
                    edge.finish().await;
                    _ = calls.send(Call::Leave);
                });
            }
            Action::Stop => _ = self.calls.send(Call::Leave),
            Action::UnbarCachedRoutes => self.bars.lift_from_cached_routes(),
            Action::UnbarAllRoutes => self.bars = Bars::default(),
            Action::ReadPort => {
                tracing::warn!("the old edge hangs, so this one goes on without it");
                edge.server.disown();
            }
            Action::KillOld => {
                let process = self.old.as_ref().and_then(|old| old.process.as_ref());
                let is_killed = process.is_some_and(|process| pidfd_send_signal(process, Kill::KILL).is_ok());
                tracing::warn!(is_killed, "the old edge hangs, and must end");
                if !is_killed {
                    edge.old_edge_gone.cancel();
                    self.events.push_back(Event::NewIsLate);
                }
            }
            Action::DropOutdated | Action::BarWrittenRoutes | Action::Serve | Action::StartOver => {
                unreachable!("{action:?} once the edge has served")
            }
        }
    }

    /// To be called before the new edge lifts its bars: as this one's cached writes end, and as it hangs up.
    fn tell_of_late_writes(&self) {
        let parts = &self.edge.parts;
        let late_writes = parts.cache.late_writes();
        if let Some(new) = &self.new
            && !late_writes.is_empty()
        {
            let mut pulse = pulse(parts);
            pulse.late_writes = late_writes;
            new.link.sure_pulse(pulse);
        }
    }

    fn after(&mut self, event: Option<Event>, work: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(async move {
            work.await;
            event
        });
    }

    /// Ends the link to the new edge.
    fn fail(&mut self, cause: &str) {
        self.new.take().inspect(|new| new.link.refuse(cause));
        if !self.machine.has_yielded() {
            tracing::warn!(cause, "a take-over has failed, and changed nothing");
            self.edge.setup.lock().has_reload_failed = true;
        } else if !self.edge.draining.is_cancelled() {
            tracing::warn!("the new edge has gone. This one only finishes its work, so start another");
        }
    }

    fn retire(&mut self) {
        debug_assert!(self.old.is_none(), "two generations overlap at most");
        let new = self.new.as_mut().expect("it is ready");
        let edge = self.edge.clone();
        edge.server.retire(new.feeds.take().expect("it has had an offer"), edge.drain_timeout);
        self.admin = None;
        if edge.note_yield(new.link.process()) {
            tracing::info!("another edge has taken over, and this one is finishing its work");
            self.after(Some(Event::ClientsHaveMoved), sleep(MOVING_TIME));
            self.after(Some(Event::Finished), async move { edge.server.retired().await });
        }
    }

    async fn offer(&mut self) -> io::Result<()> {
        let parts = &self.edge.parts;
        let new = self.new.as_mut().expect("it has asked");
        let door = self.door.as_ref().expect("it came through it");
        let mut service = None;
        if !self.machine.has_yielded() {
            let pools = parts.backends.rosters();
            let staffed = pools.iter().filter(|pool| !pool.members().is_empty());
            let lapsed_chains = self.edge.config.lock().clone().lapsed_chains();
            let (testimony, reached_pools) = tokio::join!(
                parts.payments.ledger.testimony(CALL_LIMIT * 2 / 3),
                parts.backends.reached(|_| true)
            );
            service = Some(Service {
                reached_pools,
                lapsed_chains,
                names_lapsed_chains: true,
                staffed_pools: staffed.map(|pool| pool.name.clone()).collect(),
                testimony,
                pulse: pulse(parts),
                is_unnamed: parts.payments.ledger.is_unnamed(),
                listed_names: parts.directory.found_names(),
                key_sets: parts.key_rings.hand_over(),
                failing_backends: parts.backends.failing(),
            });
        }
        let (ports, feeds) = self.edge.server.offer(new.workers)?;
        new.feeds = Some(feeds);
        let (snapshot, their_snapshot) = UnixStream::pair()?;
        // An edge in this same process could not kill this one and live.
        let is_apart = new.link.process() != Some(std::process::id());
        let process = if is_apart { pidfd_open(getpid(), PidfdFlags::empty()).ok() } else { None };
        let offer = Offer {
            udp: ports.udp.len() as u32,
            tcp: ports.tcp.len() as u32,
            feeds: ports.feeds.len() as u32,
            admins: self.admin.is_some().into(),
            processes: process.is_some().into(),
            steering_key: ports.steering_key.into(),
            ledger: parts.payments.ledger.identity(),
            service,
        };
        new.link.send(&Note::Offer(offer.into()), None).await?;
        let mut sockets = vec![door.as_fd(), their_snapshot.as_fd()];
        sockets.extend(ports.udp.iter().map(AsFd::as_fd));
        sockets.extend(ports.tcp.iter().map(AsFd::as_fd));
        sockets.extend(ports.feeds.iter().map(AsFd::as_fd));
        sockets.extend(self.admin.iter().map(AsFd::as_fd));
        sockets.extend(process.iter().map(AsFd::as_fd));
        for socket in sockets {
            new.link.send(&Note::Socket(()), Some(socket)).await?;
        }
        let writing = parts.cache.write_snapshot(snapshot.into());
        self.after(None, writing);
        Ok(())
    }
}

impl Drop for Succession {
    fn drop(&mut self) {
        self.tell_of_late_writes();
    }
}

async fn or_never<T>(future: Option<impl Future<Output = T>>) -> T {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}

/// Answers callers, one at a time, until one asks for the ports. With no `calls`, no reload is enough.
async fn next_caller(door: Arc<Door>, calls: Option<mpsc::UnboundedSender<Call>>) -> (Link, Hello) {
    loop {
        let Ok(link) = door.accept().await else {
            // Most likely the process is out of file descriptors.
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        match timeout(CALL_LIMIT, hear_hello(&link, calls.as_ref())).await {
            Ok(Ok(Some(hello))) => return (link, hello),
            Ok(Err(error)) if error.kind() != io::ErrorKind::UnexpectedEof => {
                tracing::warn!(cause = %error, "a take-over or reload has failed, and changed nothing");
                link.refuse(&error.to_string());
            }
            _ => {}
        }
    }
}

async fn hear_hello(link: &Link, calls: Option<&mpsc::UnboundedSender<Call>>) -> io::Result<Option<Hello>> {
    link.check_user()?;
    let mut hello = match link.receive().await? {
        Note::Hello(hello) => hello,
        other => return Err(unexpected(other)),
    };
    if !hello.versions.contains(&VERSION) {
        return Err(io::Error::other(format!(
            "the running edge hands over by version {VERSION}, and the new one by {:?}. Restart it instead",
            hello.versions
        )));
    }
    u16::try_from(hello.workers).map_err(io::Error::other)?;
    let Some(launch) = hello.reload_if.take() else { return Ok(Some(hello)) };
    let (answer, answered) = oneshot::channel();
    let call = Call::Reload { launch, answer };
    match calls {
        Some(calls) => _ = calls.send(call),
        None => drop(call),
    }
    let is_enough = answered.await.unwrap_or(Ok(false)).map_err(io::Error::other)?;
    link.send(&Note::Reloaded(is_enough), None).await?;
    Ok(None)
}
