//! The model's operators. They follow the manual and say only what is true, but any command may die at any step.

use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::world::{Edge, Machine, Twin, World, below, one_in, pick, up_to};
use super::{PER_USER_HOST, any_host, buy};
use crate::operator::{Operator, Resolution};
use crate::{Error, Growth, signs};

fn version(db: &rusqlite::Connection) -> i64 {
    db.query_row("SELECT version FROM charter", [], |row| row.get(0)).unwrap()
}

impl World {
    /// Runs a command on the listed stores. Returns whether it succeeded.
    async fn command(&self, listed: &[Machine], work: impl AsyncFnOnce(&str) -> Result<(), Error>) -> bool {
        let steps = pick(&[1 + below(16), 1 + below(300), u64::MAX, u64::MAX]).unwrap();
        let process = self.process(listed, steps);
        self.commands.borrow_mut().retain(|other| other.is_alive());
        self.commands.borrow_mut().push(process.clone());
        let result = process.run(work(&process.location)).await;
        process.kill();
        matches!(result, Some(Ok(())))
    }

    /// The same, unless a restore is under way.
    async fn routine(&self, work: impl AsyncFnOnce(&str) -> Result<(), Error>) -> bool {
        let listed = self.listed.borrow().clone();
        !self.is_closed.get() && self.command(&listed, work).await
    }

    /// Runs a command again until it succeeds.
    pub(super) async fn insist(
        &self,
        listed: &[Machine],
        work: impl AsyncFn(&str) -> Result<(), Error>,
    ) -> bool {
        while self.goes_on() {
            if self.command(listed, &work).await {
                return true;
            }
            sleep(up_to(300)).await;
        }
        false
    }

    pub(super) async fn init(&self) -> bool {
        let listed = self.listed.borrow().clone();
        let per_user = [(PER_USER_HOST.into(), "sub".into())];
        self.insist(&listed, async |location| crate::init(location, &per_user).await.map(drop)).await
    }

    pub(super) async fn settle_doubts(self: Rc<Self>) {
        while self.goes_on() {
            sleep(up_to(8000)).await;
            self.routine(async |location| {
                let mut operator = Operator::open(location).await?;
                let mut doubts = operator.list().await?;
                doubts.sort_by_key(|doubt| doubt.id());
                for doubt in doubts {
                    let purchase = self.purchase_with(&doubt.key);
                    let resolution = match purchase.has_run() {
                        true => Resolution::Ran(purchase.receipt()),
                        false => Resolution::DidNotRun {
                            dead_edge: (!purchase.is_at_a_live_edge()).then(|| doubt.claimant.id()),
                        },
                    };
                    let _ = operator.resolve(&doubt, resolution).await;
                }
                Ok(())
            })
            .await;
        }
    }

    /// Declares hosts just as their first keys come.
    pub(super) async fn declare_hosts(self: Rc<Self>) {
        for number in (0..).take_while(|_| self.goes_on()) {
            sleep(up_to(6000)).await;
            let host = format!("users-{number}.example");
            for _ in 0..2 {
                tokio::task::spawn_local(buy(self.clone(), host.clone(), up_to(150)));
            }
            for _ in 0..2 {
                self.routine(async |location| {
                    Operator::open(location).await?.make_per_user(&host, "sub").await
                })
                .await;
            }
        }
    }

    /// Changes the stores, one step at a time.
    pub(super) async fn change_stores(self: Rc<Self>) {
        let is_file = self.is_file();
        let plans = [(); 7].map(|()| one_in(2));
        while self.goes_on() {
            sleep(up_to(4000)).await;
            match below(9) {
                0..=3 if !is_file && (plans[0] || plans[1]) => self.grow().await,
                0..=3 if (is_file || plans[5]) && self.clone.borrow().is_none() => self.copy_stores().await,
                4 if plans[2] => self.restore().await,
                5 if plans[3] && one_in(3) => self.roll_back_under_way().await,
                5 if plans[3] => self.roll_back().await,
                6 if plans[4] && !is_file => self.replace().await,
                7 => self.accept_loss().await,
                8 if plans[6] && !self.may_have_lost.get() => self.upgrade().await,
                _ => {}
            }
        }
    }

    async fn grow(self: &Rc<Self>) {
        let mut listed = self.listed.borrow().clone();
        if listed.len() < 4 {
            listed.push(Machine::new(false));
            if !self.insist(&listed, async |location| Growth::open(location).await?.join(None).await).await {
                return;
            }
            *self.listed.borrow_mut() = listed;
            // The new shard's horizon is then earlier than the others'.
            if one_in(4) {
                self.retention.set(Duration::from_secs(40));
            }
            sleep(up_to(6000)).await;
        }
        if let Some(edge) = pick(&self.live_edges()) {
            edge.process.cut_off(0, self.end.min(Instant::now() + up_to(15_000)));
        }
        // Anything else may happen meanwhile.
        let world = self.clone();
        tokio::task::spawn_local(async move {
            while world.goes_on()
                && !world.routine(async |location| Growth::open_joined(location).await?.spread().await).await
            {
                sleep(up_to(6000)).await;
            }
            sleep(up_to(2000)).await;
            if world.goes_on() {
                world.retry_all();
            }
        });
        // Trouble is likeliest to matter while the shards differ in their charters.
        if one_in(3) {
            self.until_the_charters_differ().await;
        } else {
            sleep(up_to(pick(&[120, 1000]).unwrap())).await;
        }
        let until = self.end.min(Instant::now() + up_to(15_000));
        match below(3) {
            0 => *self.listed.borrow().last().unwrap().down_until.lock() = until,
            1 => self.commands.borrow().iter().for_each(|command| command.kill()),
            _ => {}
        }
        for _ in 0..15 {
            tokio::task::spawn_local(buy(self.clone(), any_host(), up_to(1500)));
        }
        sleep(up_to(8000)).await;
    }

    /// Waits for a second at most.
    async fn until_the_charters_differ(&self) {
        let listed = self.listed.borrow().clone();
        let version_at = |machine: &Machine| machine.disk.db.lock().as_ref().map(version);
        for _ in 0..1000 {
            if listed.iter().any(|machine| version_at(machine) != version_at(&listed[0])) {
                return;
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    fn any_shard(&self) -> (usize, Machine) {
        pick(&Vec::from_iter(self.listed.borrow().iter().cloned().enumerate())).unwrap()
    }

    fn close(&self) {
        self.is_closed.set(true);
        self.may_have_lost.set(true);
        self.commands.borrow().iter().for_each(|command| command.kill());
    }

    async fn restore(&self) {
        let (shard, machine) = self.any_shard();
        let backup = machine.back_up().unwrap();
        sleep(up_to(5000)).await;
        self.close();
        self.live_edges().iter().for_each(|edge| edge.process.kill());
        // What is on its way to the store arrives first.
        sleep(Duration::from_secs(4)).await;
        let is_no_fork = version(&backup) == version(&machine.back_up().unwrap());
        machine.restore(backup);
        // The operator forgets to announce it.
        if self.witnesses.is_some() && is_no_fork {
            return self.is_closed.set(false);
        }
        let listed = self.listed.borrow().clone();
        if self
            .insist(&listed, async |location| Operator::after_restore(location, &[shard]).await.map(drop))
            .await
        {
            self.is_closed.set(false);
        }
    }

    /// Nobody announces it, but every edge has committed since the backup, and so can notice.
    async fn roll_back(&self) {
        let (shard, machine) = self.any_shard();
        let backup = machine.back_up().unwrap();
        sleep(up_to(3000)).await;
        self.close();
        sleep(Duration::from_secs(1)).await;
        let mut edges = Vec::new();
        for edge in self.live_edges() {
            match edge.process.lists(&machine)
                && edge.ledger.flush().await.is_ok()
                && edge.ledger.flush().await.is_ok()
            {
                true => edges.push(edge),
                false => edge.process.kill(),
            }
        }
        // A charter that goes back unannounced is a fork.
        if version(&backup) == version(&machine.back_up().unwrap()) {
            machine.restore(backup);
            return self.open_once_noticed(shard, edges).await;
        }
        self.is_closed.set(false);
    }

    /// The same with one busy edge, and so soon after the backup that batches from before it are still in flight.
    async fn roll_back_under_way(self: &Rc<Self>) {
        let (shard, machine) = self.any_shard();
        self.close();
        for (index, edge) in self.live_edges().iter().enumerate() {
            if index > 0 || !edge.process.lists(&machine) {
                edge.process.kill();
            }
        }
        sleep(Duration::from_secs(4)).await;
        for _ in 0..30 {
            tokio::task::spawn_local(buy(self.clone(), any_host(), up_to(250)));
        }
        sleep(Duration::from_millis(120)).await;
        let backup = machine.back_up().unwrap();
        sleep(up_to(100)).await;
        machine.restore(backup);
        self.open_once_noticed(shard, self.live_edges()).await;
    }

    /// A rollback is announced after all, if no edge lives to notice it.
    async fn open_once_noticed(&self, shard: usize, edges: Vec<Rc<Edge>>) {
        let mut is_noticed = false;
        for edge in edges {
            is_noticed |= edge.ledger.flush().await.is_ok();
        }
        let listed = self.listed.borrow().clone();
        let announce = async |location: &str| Operator::after_restore(location, &[shard]).await.map(drop);
        if is_noticed || self.insist(&listed, announce).await {
            self.is_closed.set(false);
        }
    }

    /// The lost store stays up, and the edges that list it go on.
    async fn replace(&self) {
        let (shard, _) = self.any_shard();
        let mut listed = self.listed.borrow().clone();
        if listed.len() == 1 {
            return;
        }
        listed[shard] = Machine::new(false);
        self.close();
        if self.insist(&listed, async |location| Growth::open(location).await?.join([shard]).await).await {
            *self.listed.borrow_mut() = listed;
            self.live_edges().iter().skip(1).for_each(|edge| edge.process.kill());
            self.is_closed.set(false);
        }
    }

    async fn accept_loss(&self) {
        let listed = self.listed.borrow().clone();
        if listed.iter().any(Machine::is_lost) {
            let has_old_list = |edge: &&Rc<Edge>| !listed.iter().all(|machine| edge.process.lists(machine));
            self.live_edges().iter().filter(has_old_list).for_each(|edge| edge.process.kill());
            let imports = one_in(2);
            let mut paid = Vec::new();
            for purchase in self.purchases.borrow().iter() {
                if !imports {
                    purchase.give_up_unless_dated();
                } else if !purchase.is_dated() && (purchase.has_run() || purchase.is_at_a_live_edge()) {
                    paid.extend(purchase.under_every_login());
                }
            }
            self.routine(async |location| {
                let mut operator = Operator::open(location).await?;
                let mut keys = operator.paid_keys()?;
                paid.iter().for_each(|attempt| keys.add(&attempt.key).unwrap());
                operator.import(keys).await?;
                operator.accept_loss().await.map(drop)
            })
            .await;
        }
    }

    /// Nothing shows the copy that it is one.
    async fn copy_stores(&self) {
        let mut copies = Vec::new();
        let mut copied_at = 0;
        let is_noticed = one_in(3);
        for original in self.listed.borrow().iter() {
            let backup = original.back_up().unwrap();
            copied_at = backup.query_row("SELECT now FROM ledger", [], |row| row.get(0)).unwrap();
            if is_noticed {
                backup.execute(&format!("UPDATE ledger SET {}", signs::declare_a_copy()), []).unwrap();
            }
            let copy = Machine::new(original.disk.is_file);
            copy.restore(backup);
            copies.push(copy);
        }
        *self.clone.borrow_mut() =
            self.start_edge(&copies, u64::MAX, None).await.map(|edge| Twin { edge, copied_at, is_noticed });
    }
}
