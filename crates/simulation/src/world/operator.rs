//! The operator's commands. The operator states only what is true, but can slip where a command has to refuse.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use larkwire_ledger::operator::{self, Resolution, State, Unsettled, Waiver};
use larkwire_ledger::{Error, Growth, Key};
use tokio::sync::{Mutex, oneshot};
use tokio::time::sleep;

use crate::draw::{below, one_in, spell, up_to};
use crate::kernel::{self, Machine};
use crate::story::{self, WORLD};
use crate::world::edge::{MOST_SKEW, Signal};
use crate::world::ledger::LATEST_ARRIVAL;
use crate::world::net::Node;
use crate::world::requests::payment;
use crate::world::settings::PER_USER_HOST;
use crate::world::{is_stormy, world};

pub(crate) struct Operator {
    pub(crate) machine: Rc<Machine>,
    /// The stores get one change at a time.
    change: Mutex<()>,
    is_restoring: Cell<bool>,
}

impl Operator {
    pub(crate) fn new() -> Self {
        Self {
            machine: Machine::named(Node::Operator.to_string()),
            change: Mutex::new(()),
            is_restoring: false.into(),
        }
    }

    pub(crate) async fn init(&self) {
        let hosts = || [(PER_USER_HOST.to_owned(), "sub".to_owned())];
        let shards = &listed();
        self.insist("init", shards, async move |location| larkwire_ledger::init(&location, &hosts()).await)
            .await;
    }

    /// The claims that have no outcome.
    pub(crate) async fn list(&self) -> Vec<Unsettled> {
        let list = async |location: String| operator::Operator::open(&location).await?.list().await;
        self.insist("list", &listed(), list).await
    }

    /// Says that the handlers of the payments' routes keep their rows.
    pub(crate) async fn allow_voids(&self) {
        for host in [crate::world::settings::SHARED_HOST, PER_USER_HOST] {
            let allow = async move |location: String| {
                operator::Operator::open(&location).await?.allow_voids(&format!("{host}/payments/")).await
            };
            self.insist("voids --allow", &listed(), allow).await;
        }
    }

    /// Settles each doubt by the backends' records, where those are sure to stay as they are.
    pub(crate) async fn resolve_doubts(&self) {
        let resolve = async |location: String| {
            let mut operator = operator::Operator::open(&location).await?;
            for doubt in operator.list().await?.iter().filter(|doubt| doubt.state != State::Running) {
                let edge = doubt.claimant.id();
                // This comes before the look at the backends, since an edge may send until it dies.
                let dead_edge = if doubt.reclaimed { have_all_ended(doubt) } else { !kernel::is_alive(edge) }
                    .then_some(edge);
                let subject = payment::subject_of(&doubt.key);
                let resolution = match payment::look_up(&doubt.key) {
                    // The commands refuse such a response.
                    payment::Finding::Ran(_)
                        if doubt.may_be_anothers() && !payment::has_charged(doubt.attempt()) =>
                    {
                        Resolution::RanUnstored(200)
                    }
                    payment::Finding::Ran(response) => Resolution::Ran(response),
                    payment::Finding::DidNotRun => Resolution::DidNotRun { dead_edge },
                    payment::Finding::MayYetRun => continue,
                };
                let what =
                    if matches!(resolution, Resolution::DidNotRun { .. }) { "did not run" } else { "ran" };
                note!(
                    subject,
                    "finds the claim of process {edge} {:?}, and says that it {what}",
                    doubt.state
                );
                let resolved = operator.resolve(doubt, resolution).await;
                note!(subject, "that has given {resolved:?}");
                if resolved.is_ok() {
                    story::count(format_args!("the operator resolves that a payment {what}"));
                }
            }
            Ok(())
        };
        if !self.is_restoring.get() {
            self.command(&listed(), resolve).await;
        }
    }

    /// Adds a shard, restarts the edges with the longer list, and spreads the keys.
    pub(crate) async fn grow(&self) {
        let ledger = &world().ledger;
        let Ok(_alone) = self.change.try_lock() else { return };
        let Some(spare) = ledger.spare_stores().next().filter(|_| !ledger.has_open_loss.get()) else {
            return;
        };
        let shards = &[listed(), vec![spare]].concat();
        self.insist("join", shards, async |location| Growth::open(&location).await?.join(None).await).await;
        restart_edges_with(shards).await;
        let spread = async |location: String| Growth::open_joined(&location).await?.spread().await;
        // A doubt holds its slot where it is, so this may have to be run again another day.
        let spread = self.command(shards, spread).await;
        note!(WORLD, "`spread` has given {spread:?}");
    }

    /// Loses a shard's store, and lists an empty one in its place.
    pub(crate) async fn replace(&self) {
        let world = world();
        let Ok(_alone) = self.change.try_lock() else { return };
        let mut shards = listed();
        let Some(spare) = world.ledger.spare_stores().next().filter(|_| shards.len() > 1) else { return };
        let shard = below(shards.len());
        note!(WORLD, "store-{} is lost, which is shard {shard}", shards[shard]);
        world.cuts.add_both_ways(Node::Store(shards[shard]), None, Duration::from_secs(86_400));
        world.ledger.begin_loss();
        sleep(up_to(10_000)).await;
        shards[shard] = spare;
        let join = async move |location: String| Growth::open(&location).await?.join([shard]).await;
        self.insist("join --replace", &shards, join).await;
        restart_edges_with(&shards).await;
        self.end_loss(false).await;
    }

    /// Loses some shards at once, and follows the runbook for a region. No edge is restarted.
    pub(crate) async fn replace_region(&self) {
        let ledger = &world().ledger;
        let Ok(_alone) = self.change.try_lock() else { return };
        let shards = listed();
        let first = below(shards.len());
        let region = (first..first + shards.len() - 1).take(1 + below(2)).map(|shard| shard % shards.len());
        let (lost, spares): (Vec<usize>, Vec<usize>) = region.zip(ledger.spare_stores()).unzip();
        if lost.is_empty() {
            return;
        }
        note!(WORLD, "shards {lost:?} are lost with their region");
        let mut new_list = shards.clone();
        for (&shard, &spare) in lost.iter().zip(&spares) {
            ledger.is_gone[shards[shard]].set(true);
            new_list[shard] = spare;
        }
        ledger.begin_loss();
        sleep(LATEST_ARRIVAL + up_to(20_000)).await;
        let replaced = lost.clone();
        let join = async move |location: String| Growth::open(&location).await?.join(replaced).await;
        self.insist("join --replace", &new_list, join).await;
        sleep(LATEST_ARRIVAL).await;
        for (&shard, &spare) in lost.iter().zip(&spares) {
            note!(WORLD, "the name of store-{} leads to a new store", shards[shard]);
            ledger.stores.move_data(spare, shards[shard]);
            ledger.is_gone[shards[shard]].set(false);
        }
        // An edge's first batch may follow one that the old store had, so only its second is sure to be taken.
        for _ in 0..2 {
            let since = kernel::elapsed();
            let has_reached = |process: &Rc<kernel::Process>| {
                lost.iter().all(|&shard| ledger.has_reached(process.id, shards[shard], since))
            };
            while !world().edges.iter().all(|edge| edge.machine.processes().iter().all(has_reached)) {
                sleep(Duration::from_secs(1)).await;
            }
            sleep(LATEST_ARRIVAL).await;
        }
        self.accept_loss().await;
        ledger.has_open_loss.set(false);
        ledger.end_loss();
    }

    /// Puts a shard back to a backup, with every edge stopped, and announces that.
    pub(crate) async fn restore(&self) {
        let world = world();
        let Ok(_alone) = self.change.try_lock() else { return };
        let shards = &listed();
        let shard = below(shards.len());
        let backup = world.ledger.back_up(shards[shard]);
        // A host that the backup does not know may have been per user. The edges refuse it, and say to finish.
        let must_finish = world.settings.checks_users && !payment::has_shared_key();
        sleep(up_to(10_000)).await;
        note!(WORLD, "kills the edges, to restore shard {shard}");
        for edge in &world.edges {
            edge.is_held.set(true);
            edge.machine.processes().iter().for_each(|process| process.kill());
        }
        self.is_restoring.set(true);
        self.machine.processes().iter().for_each(|process| process.kill());
        sleep(LATEST_ARRIVAL).await;
        world.ledger.begin_loss();
        world.ledger.restore(shards[shard], backup);
        let announce = async move |location: String| {
            operator::Operator::after_restore(&location, &[shard]).await.map(drop)
        };
        self.insist("identity --change", shards, announce).await;
        self.is_restoring.set(false);
        world.edges.iter().for_each(|edge| edge.is_held.set(false));
        self.end_loss(must_finish).await;
    }

    async fn end_loss(&self, must_finish: bool) {
        if one_in(2) || must_finish {
            sleep(up_to(10_000)).await;
            self.accept_loss().await;
            world().ledger.has_open_loss.set(false);
        }
        world().ledger.end_loss();
    }

    /// Imports the keys that may have been paid, and lets other undated keys run again.
    async fn accept_loss(&self) {
        let shards = &listed();
        if one_in(3) {
            self.accept_too_soon(one_in(2)).await;
        }
        let import = async |location: String| {
            let mut operator = operator::Operator::open(&location).await?;
            let mut paid = operator.paid_keys()?;
            payment::export().iter().for_each(|key| paid.add(key).expect("each key has its user"));
            operator.import(paid).await
        };
        self.insist("import", shards, import).await;
        let accept = async |location: String| operator::Operator::open(&location).await?.accept_loss().await;
        self.insist("identity --accept-loss", shards, accept).await;
    }

    /// Forgets the import, or makes it under a backend's own name. Lost keys run again unless the ledger refuses.
    async fn accept_too_soon(&self, imports: bool) {
        let slip = async move |location: String| {
            let mut operator = operator::Operator::open(&location).await?;
            if imports {
                let mut paid = operator.paid_keys()?;
                let misfiled = |key: &Key| Key::new("api.internal", key.user(), key.text());
                for key in payment::export().iter().flat_map(misfiled) {
                    paid.add(&key).expect("the host is shared");
                }
                operator.import(paid).await?;
            }
            operator.accept_imported_loss(&Waiver::Hosts(Vec::new())).await
        };
        let accepted = self.command(&listed(), slip).await;
        note!(WORLD, "`identity --accept-loss` with no sound import has given {accepted:?}");
        check!(WORLD, !matches!(accepted, Some(Ok(_))), "a loss was accepted with no sound import");
        story::count("the operator accepts a loss too soon");
    }

    /// Runs a command in a process of its own, on so many stores. It gives nothing if that is killed.
    async fn command<T: 'static>(
        &self,
        shards: &[usize],
        command: impl AsyncFnOnce(String) -> Result<T, Error> + 'static,
    ) -> Option<Result<T, Error>> {
        let location = world().ledger.location_of(Node::Operator, shards);
        let (sender, result) = oneshot::channel();
        self.machine.spawn(async move { _ = sender.send(command(location).await) });
        result.await.ok()
    }

    /// Runs it again until it succeeds.
    async fn insist<T: 'static>(
        &self,
        name: &str,
        shards: &[usize],
        command: impl AsyncFnOnce(String) -> Result<T, Error> + Clone + 'static,
    ) -> T {
        loop {
            match self.command(shards, command.clone()).await {
                Some(Ok(value)) => {
                    note!(WORLD, "`{name}` has succeeded");
                    return value;
                }
                Some(Err(error)) => note!(WORLD, "`{name}` has failed: {error}"),
                None => note!(WORLD, "`{name}` was killed"),
            }
            sleep(Duration::from_millis(500) + spell(3000)).await;
        }
    }
}

/// Whether every edge that may have held a claim has ended. Once the faults have, those that are left are told to stop.
fn have_all_ended(doubt: &Unsettled) -> bool {
    let claimed_at = doubt.claimed_at.duration_since(UNIX_EPOCH + kernel::WALL_START).unwrap_or_default();
    let mut have_ended = true;
    for edge in &world().edges {
        if edge.machine.processes().iter().any(|process| process.started <= claimed_at + MOST_SKEW) {
            have_ended = false;
            if !is_stormy() {
                edge.signal(Signal::Stop);
            }
        }
    }
    have_ended
}

fn listed() -> Vec<usize> {
    world().ledger.shards.borrow().clone()
}

/// One at a time, until every process that has the old list has ended.
async fn restart_edges_with(shards: &[usize]) {
    world().ledger.shards.replace(shards.to_vec());
    let changed = kernel::elapsed();
    for edge in &world().edges {
        while edge.machine.processes().iter().any(|process| process.started <= changed) {
            edge.signal(Signal::Stop);
            sleep(Duration::from_millis(500)).await;
        }
    }
}
