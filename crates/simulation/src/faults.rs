//! The faults. A seed picks some kinds, and plays them at random moments, so that several are often under way at once.

use std::rc::Rc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::draw::{self, below, one_in, pick, spell, up_to};
use crate::kernel::{self, Machine};
use crate::story::{self, WORLD};
use crate::world::edge::Signal;
use crate::world::net::Node;
use crate::world::net::datagrams::{CELLULAR, WIFI};
use crate::world::{CALM_AT, Scene, backend, is_stormy, ledger, purges, world};

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillEdge,
    PauseEdge,
    StopEdge,
    ReloadEdge,
    TakeOver,
    RenewCertificate,
    RotateSecret,
    /// One of the two edges is killed or paused soon after the new one has started.
    TroubledTakeOver,
    /// It is cut off and killed, so nobody hears that its connections have closed.
    EdgeLosesPower,
    /// Other clients take all of its time, and more.
    OverloadEdge,
    SlowEdgeDisk,
    FullEdgeDisk,
    LosePurgeList,
    CutEdgeOff,
    /// From one phone, backend, store or neighbour, and perhaps in one direction alone.
    CutEdgeFromOne,
    KillBackend,
    PauseBackend,
    StopBackend,
    CutBackendOff,
    Backend(backend::Ailment),
    CutStoreOff,
    Store(ledger::Ailment),
    GrowLedger,
    RestoreShard,
    /// A store is lost for good.
    ReplaceShard,
    /// Several are, and new ones take their names while the edges run on.
    LoseRegion,
    KillCommand,
    KillApp,
    SuspendApp,
    SlowPhoneDisk,
    FullPhoneDisk,
    Tunnel,
    NatForgets,
    SwitchNetwork,
    /// One of a phone's radios loses everything, and its system does not notice.
    DeadRadio,
    BlockUdp,
    JoinOrLeaveWifi,
    /// The wall clock of a phone is set, by up to a day.
    SetPhoneClock,
    /// A phone's latest hellos and early data arrive again, at every edge.
    CopyFirstFlights,
}

const ALL: &[Fault] = &[
    Fault::KillEdge,
    Fault::PauseEdge,
    Fault::StopEdge,
    Fault::ReloadEdge,
    Fault::TakeOver,
    Fault::RenewCertificate,
    Fault::RotateSecret,
    Fault::TroubledTakeOver,
    Fault::EdgeLosesPower,
    Fault::OverloadEdge,
    Fault::SlowEdgeDisk,
    Fault::FullEdgeDisk,
    Fault::LosePurgeList,
    Fault::CutEdgeOff,
    Fault::CutEdgeFromOne,
    Fault::KillBackend,
    Fault::PauseBackend,
    Fault::StopBackend,
    Fault::CutBackendOff,
    Fault::Backend(backend::Ailment::Slow),
    Fault::Backend(backend::Ailment::Refusing),
    Fault::Backend(backend::Ailment::Hanging),
    Fault::Backend(backend::Ailment::Breaking),
    Fault::Backend(backend::Ailment::Proxied),
    Fault::CutStoreOff,
    Fault::Store(ledger::Ailment::SlowDisk),
    Fault::Store(ledger::Ailment::FullDisk),
    Fault::Store(ledger::Ailment::Flaky),
    Fault::Store(ledger::Ailment::Stalling),
    Fault::GrowLedger,
    Fault::RestoreShard,
    Fault::ReplaceShard,
    Fault::LoseRegion,
    Fault::KillCommand,
    Fault::KillApp,
    Fault::SuspendApp,
    Fault::SlowPhoneDisk,
    Fault::FullPhoneDisk,
    Fault::Tunnel,
    Fault::NatForgets,
    Fault::SwitchNetwork,
    Fault::DeadRadio,
    Fault::BlockUdp,
    Fault::JoinOrLeaveWifi,
    Fault::SetPhoneClock,
    Fault::CopyFirstFlights,
];

/// Returns once the last has ended.
pub(crate) async fn play() {
    let mut kinds = draw::some_of(ALL);
    while one_in(2) {
        kinds = draw::some_of(&kinds);
    }
    if world().settings.is_gentle {
        kinds = vec![Fault::ReloadEdge, Fault::TakeOver, Fault::RenewCertificate, Fault::RotateSecret];
    }
    let longest_gap = pick(&[1000, 3000, 10_000]);
    let mut faults = JoinSet::new();
    loop {
        // One fault often brings another.
        sleep(if one_in(4) { spell(300) } else { up_to(longest_gap) }).await;
        // Most harm is done where a write is under way.
        let mut scene = None;
        if one_in(2) {
            scene = timeout(Duration::from_secs(2), world().next_write()).await.ok();
            sleep(spell(200)).await;
        }
        if !is_stormy() {
            break;
        }
        if !kinds.is_empty() {
            faults.spawn_local(pick(&kinds).play(scene));
        }
    }
    faults.join_all().await;
}

impl Fault {
    async fn play(self, scene: Option<Scene>) {
        let world = world();
        let length =
            pick(&[spell(2000), up_to(8000), up_to(25_000)]).min(CALM_AT.saturating_sub(kernel::elapsed()));
        let [e, b, p] = [world.edges.len(), world.backends.len(), world.phones.len()].map(below);
        let s = pick(&world.ledger.shards.borrow());
        let Scene { phone: p, edge: e, backend: b } =
            scene.unwrap_or(Scene { phone: p, edge: e, backend: b });
        let edge = &world.edges[e];
        let backend = &world.backends[b];
        let phone = &world.phones[p];
        let radio = &phone.radios[if phone.has_wifi { below(2) } else { CELLULAR }];
        story::count(format_args!("fault: {self:?}"));
        let at = |node: Node| note!(WORLD, "{self:?} at {node}");
        let lasts = |node: Node| note!(WORLD, "{self:?} at {node}, for {length:.3?}");
        let cut_off = |node| {
            lasts(node);
            world.cuts.add_both_ways(node, None, length);
        };
        match self {
            Self::KillEdge => self.kill(&edge.machine),
            Self::KillBackend => self.kill(&backend.machine),
            Self::KillCommand => self.kill(&world.operator.machine),
            Self::KillApp => self.kill(&phone.machine),
            Self::PauseEdge => self.pause(&edge.machine, length),
            Self::PauseBackend => self.pause(&backend.machine, length),
            Self::SuspendApp => self.pause(&phone.machine, length),
            Self::CutEdgeOff => cut_off(Node::Edge(e)),
            Self::CutBackendOff => cut_off(Node::Backend(b)),
            Self::CutStoreOff => cut_off(Node::Store(s)),
            Self::Tunnel => cut_off(Node::Phone(p)),
            Self::StopEdge => {
                at(Node::Edge(e));
                edge.signal(Signal::Stop);
            }
            Self::ReloadEdge => {
                at(Node::Edge(e));
                edge.signal(Signal::Reload);
            }
            // A further one ends the oldest edge as a stop would.
            Self::TakeOver if world.settings.is_gentle && !edge.is_at_rest() => {}
            Self::TakeOver => edge.take_over(),
            Self::RenewCertificate => world.keys.renew(length).await,
            Self::RotateSecret => world.keys.rotate().await,
            Self::TroubledTakeOver => {
                edge.take_over();
                // Each step of the hand-over takes one turn, which is far less than a timer's millisecond.
                kernel::after(Duration::from_micros(draw::size(15_000_000) as u64), move || match below(2) {
                    0 if is_stormy() => self.kill(&edge.machine),
                    _ => self.pause(&edge.machine, length.min(CALM_AT.saturating_sub(kernel::elapsed()))),
                });
            }
            Self::EdgeLosesPower => {
                cut_off(Node::Edge(e));
                edge.machine.processes().iter().for_each(|process| process.kill());
            }
            Self::OverloadEdge => {
                lasts(Node::Edge(e));
                let send = |datagram| {
                    if let Some(inbox) = edge.port.borrow().upgrade() {
                        inbox.push(datagram);
                    }
                };
                edge.crowd.gather(length, send).await;
            }
            Self::SlowEdgeDisk => {
                lasts(Node::Edge(e));
                edge.machine.disk_delay.set(spell(3000));
                edge.purge_list.trouble_for(length + edge.machine.disk_delay.get());
                sleep(length).await;
                edge.machine.disk_delay.set(Duration::ZERO);
            }
            Self::FullEdgeDisk => {
                lasts(Node::Edge(e));
                edge.machine.is_disk_full.set(true);
                sleep(length).await;
                edge.machine.is_disk_full.set(false);
            }
            Self::LosePurgeList => {
                lasts(Node::Edge(e));
                purges::remove_copy(e, length);
            }
            Self::SlowPhoneDisk => {
                lasts(Node::Phone(p));
                phone.machine.disk_delay.set(spell(3000));
                sleep(length).await;
                phone.machine.disk_delay.set(Duration::ZERO);
            }
            Self::FullPhoneDisk => {
                lasts(Node::Phone(p));
                phone.machine.is_disk_full.set(true);
                sleep(length).await;
                phone.machine.is_disk_full.set(false);
            }
            Self::CutEdgeFromOne => {
                let one = Node::Edge(e);
                let other = pick(&[
                    Node::Phone(p),
                    Node::Backend(b),
                    Node::Store(s),
                    Node::Edge((e + 1) % world.edges.len()),
                ]);
                for (from, to) in pick(&[&[(one, other)][..], &[(other, one)], &[(one, other), (other, one)]])
                {
                    note!(WORLD, "nothing gets from {from} to {to}, for {length:.3?}");
                    world.cuts.add(Some(*from), Some(*to), length);
                }
            }
            Self::StopBackend => {
                at(Node::Backend(b));
                backend.stop();
            }
            Self::Backend(ailment) => {
                lasts(Node::Backend(b));
                backend.afflict(ailment, length);
            }
            Self::Store(ailment) => {
                lasts(Node::Store(s));
                world.ledger.afflict(s, ailment, length);
            }
            Self::GrowLedger => world.operator.grow().await,
            Self::RestoreShard => world.operator.restore().await,
            Self::ReplaceShard => world.operator.replace().await,
            Self::LoseRegion => world.operator.replace_region().await,
            Self::NatForgets => {
                at(Node::Phone(p));
                radio.expire_mappings();
            }
            Self::SwitchNetwork => {
                at(Node::Phone(p));
                radio.switch_network();
                if one_in(2) {
                    phone.network_changed.notify_one();
                }
            }
            Self::DeadRadio => {
                lasts(Node::Phone(p));
                radio.dead_until.set(kernel::elapsed() + length);
            }
            Self::BlockUdp => {
                lasts(Node::Phone(p));
                radio.blocks_udp_until.update(|until| until.max(kernel::elapsed() + length));
            }
            Self::JoinOrLeaveWifi => {
                at(Node::Phone(p));
                phone.is_on_wifi.set(!phone.is_on_wifi.get());
                phone.radios[WIFI].switch_network();
                phone.network_changed.notify_one();
            }
            Self::CopyFirstFlights => {
                at(Node::Phone(p));
                radio.copies.deliver();
            }
            Self::SetPhoneClock => {
                let skew = draw::size(86_400_000) as i64 * pick(&[-1, 1]);
                note!(WORLD, "the clock of phone-{p} is set {skew} ms ahead");
                phone.machine.skew.set(skew);
            }
        }
    }

    fn kill(self, machine: &Rc<Machine>) {
        if let Some(process) = any_process(machine) {
            note!(WORLD, "{self:?}: process {} at {}", process.id, machine.name);
            process.kill();
        }
    }

    fn pause(self, machine: &Rc<Machine>, length: Duration) {
        if let Some(process) = any_process(machine) {
            note!(WORLD, "{self:?}: process {} at {}, for {length:.3?}", process.id, machine.name);
            process.pause(length);
        }
    }
}

fn any_process(machine: &Rc<Machine>) -> Option<Rc<kernel::Process>> {
    let all = machine.processes();
    (!all.is_empty()).then(|| pick(&all))
}
