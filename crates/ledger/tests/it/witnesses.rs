//! What an edge has seen committed outlives its process, and raises no false alarm.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use larkwire_ledger::operator::Operator;
use larkwire_ledger::simulation::Simulated;
use larkwire_ledger::{Attempt, Error, Growth, Ledger, Reclaim, Start, Status, WitnessFolder};
use larkwire_runtime::payment::Slots;
use tempfile::TempDir;

use crate::support::*;

on_new_stores!(
    a_restore_while_the_edge_is_stopped_runs_nothing_again,
    a_command_on_a_backup_does_not_hide_its_loss,
    a_backup_that_was_tried_out_excuses_no_later_commit,
    a_loss_is_declared_once_and_ends_when_it_is_accepted,
    an_announced_restore_raises_no_alarm_on_a_machine_that_was_off,
    an_heir_refuses_a_store_that_is_behind_and_declares_nothing,
    an_heir_refuses_another_ledger,
    a_loss_that_was_only_accepted_raises_no_alarm_on_a_machine_that_was_off,
    restarts_siblings_and_heirs_raise_no_alarm,
    a_witness_that_a_power_cut_left_behind_or_damaged_raises_no_alarm,
    a_stop_that_outlasts_its_run_raises_no_alarm,
    an_edge_with_no_lasting_or_writable_folder_pays,
);

mod sharded {
    use super::*;

    on_shards!(
        each_restored_shard_is_noticed,
        growing_and_replacing_raise_no_alarm,
        a_replaced_store_that_an_edge_went_on_reaching_raises_no_alarm,
        a_copy_that_is_spread_honours_no_later_reading
    );
}

/// The edges of one user on one machine.
pub(crate) struct Machine(TempDir);

impl Machine {
    pub(crate) fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn folder(&self) -> WitnessFolder {
        WitnessFolder(self.0.path().join("witness"))
    }

    fn files(&self) -> Vec<PathBuf> {
        fs::read_dir(self.folder().0).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    pub(crate) async fn start(&self, location: &str) -> Ledger {
        self.start_after(None, location).await
    }

    async fn take_over(&self, elder: &Ledger, location: &str) -> Ledger {
        self.start_after(Some(elder.testimony(PATIENT).await), location).await
    }

    async fn start_after(&self, elder: Option<Vec<Vec<u8>>>, location: &str) -> Ledger {
        let start = Start { witnesses: Some(self.folder()), elder, ..Start::default() };
        Ledger::open_with(location, options(), &start).await.unwrap()
    }

    /// An edge starts, pays for some undated keys, and stops.
    async fn pay(&self, location: &str, name: &str) {
        let edge = self.start(location).await;
        pay_all(&edge, &many(name)).await;
        edge.close().await.unwrap();
    }
}

async fn ledger_on(store: &Store) -> (Machine, String) {
    init(&store.location()).await;
    (Machine::new(), store.location())
}

async fn refutation(edge: &Ledger) -> String {
    match edge.claim(&attempt("any"), &payment(), Reclaim::Never).await {
        Err(Error::Refuted(cause)) => cause,
        other => panic!("{other:?}"),
    }
}

async fn a_restore_while_the_edge_is_stopped_runs_nothing_again(store: fn() -> Store) {
    let store = store();
    let (machine, location) = ledger_on(&store).await;
    let edge = machine.start(&location).await;
    let attempts = [attempt("undated"), stamped("dated", &edge)];
    store.back_up();
    pay_all(&edge, &attempts).await;
    // What a kill at this moment would leave.
    let left = Vec::from_iter(machine.files().into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    edge.close().await.unwrap();
    left.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    store.roll_back();

    let edge = machine.start(&location).await;
    assert_eq!(refusal(&edge, &attempts[0]).await, Status::MayBeLost);
    assert_eq!(refusal(&edge, &attempts[1]).await, Status::WrongLedger);
    assert_eq!(refusal(&open(&location).await, &attempts[0]).await, Status::MayBeLost);
    pay(&edge, &stamped("new", &edge)).await;
}

async fn a_command_on_a_backup_does_not_hide_its_loss(store: fn() -> Store) {
    let store = store();
    let (machine, location) = ledger_on(&store).await;
    machine.pay(&location, "early").await;
    store.back_up();
    Operator::after_restore(&location, &[]).await.unwrap().accept_loss().await.unwrap();
    machine.pay(&location, "lost").await;
    store.roll_back();
    tokio::time::sleep(Duration::from_millis(10)).await;
    Operator::open(&location).await.unwrap().make_per_user("users.example", "sub").await.unwrap();
    assert_eq!(refusal(&machine.start(&location).await, &many("lost")[0]).await, Status::MayBeLost);
}

async fn a_backup_that_was_tried_out_excuses_no_later_commit(store: fn() -> Store) {
    let store = store();
    let (machine, location) = ledger_on(&store).await;
    machine.pay(&location, "early").await;
    store.back_up();
    let live = fs::read(store.backup_file()).unwrap();
    Operator::after_restore(&location, &[]).await.unwrap().accept_loss().await.unwrap();
    store.back_up();
    let tried = fs::read(store.backup_file()).unwrap();

    fs::write(store.backup_file(), live).unwrap();
    store.roll_back();
    machine.pay(&location, "lost").await;
    fs::write(store.backup_file(), tried).unwrap();
    store.roll_back();
    assert_eq!(refusal(&machine.start(&location).await, &many("lost")[0]).await, Status::MayBeLost);
}

async fn a_replaced_store_that_an_edge_went_on_reaching_raises_no_alarm(store: fn() -> Store) {
    let [first, second, third] = [store(), store(), store()];
    let machine = Machine::new();
    init(&listed([&first, &second])).await;
    let edge = machine.start(&listed([&first, &second])).await;
    let location = listed([&first, &third]);
    Growth::open(&location).await.unwrap().join(Some(1)).await.unwrap();
    tokio::time::sleep(Duration::from_millis(10)).await;
    edge.close().await.unwrap();

    let edge = machine.start(&location).await;
    assert!(edge.is_available());
    edge.close().await.unwrap();
    accept_loss(&location).await;
    machine.pay(&location, "new").await;
}

async fn a_copy_that_is_spread_honours_no_later_reading(store: fn() -> Store) {
    for (is_copy, has_joined) in [(true, false), (true, true), (false, false), (false, true)] {
        let stores = [store(), store()];
        let location = listed(&stores);
        init(&stores[0].location()).await;
        if has_joined {
            join_shards(&location).await;
        }
        stores[0].back_up();
        let giver = open(&if has_joined { location.clone() } else { stores[0].location() }).await;
        let handle = |attempt| Attempt { stamp: giver.stamp(), reading: giver.reading(), ..attempt };
        let handles = Vec::from_iter(many("later").into_iter().map(handle));
        giver.close().await.unwrap();
        if is_copy {
            stores[0].roll_back();
        }
        join_shards(&location).await;
        spread_shards(&location).await;
        let edge = open(&location).await;
        for handle in &handles {
            assert_eq!(
                edge.status(handle).await,
                Ok(if is_copy { Status::WrongLedger } else { Status::Absent })
            );
        }
    }
}

async fn a_loss_is_declared_once_and_ends_when_it_is_accepted(store: fn() -> Store) {
    let store = store();
    let (machine, location) = ledger_on(&store).await;
    store.back_up();
    let running = machine.start(&location).await;
    machine.pay(&location, "lost").await;
    store.roll_back();
    until("it notices", async || running.has_lost_commits() && running.stamp().is_some()).await;
    let since = stamped("since", &running);

    let heir = machine.take_over(&running, &location).await;
    pay(&heir, &stamped("at the heir", &heir)).await;
    pay(&machine.start(&location).await, &since).await;
    accept_loss(&location).await;
    machine.pay(&location, "new").await;
}

async fn an_announced_restore_raises_no_alarm_on_a_machine_that_was_off(store: fn() -> Store) {
    let store = store();
    let (machine, location) = ledger_on(&store).await;
    store.back_up();
    machine.pay(&location, "lost").await;
    store.roll_back();
    Operator::after_restore(&location, &[]).await.unwrap().accept_loss().await.unwrap();
    machine.pay(&location, "new").await;
}

async fn a_loss_that_was_only_accepted_raises_no_alarm_on_a_machine_that_was_off(store: fn() -> Store) {
    let store = store();
    let (first, location) = ledger_on(&store).await;
    let late = Machine::new();
    store.back_up();
    first.pay(&location, "lost").await;
    late.pay(&location, "also lost").await;
    store.roll_back();
    // There is no loss to accept yet.
    accept_loss(&location).await;
    assert!(first.start(&location).await.has_lost_commits());
    accept_loss(&location).await;
    late.pay(&location, "new").await;
}

async fn an_heir_refuses_a_store_that_is_behind_and_declares_nothing(store: fn() -> Store) {
    let store = store();
    let (machine, location) = ledger_on(&store).await;
    let elder = open(&location).await;
    store.back_up();
    let testimony = elder.testimony(PATIENT).await;
    elder.close().await.unwrap();
    store.roll_back();

    let heir = machine.start_after(Some(testimony), &location).await;
    assert!(refutation(&heir).await.contains("identity --change"));
    assert!(!heir.is_available() && !machine.folder().0.exists());
    let mut operator = Operator::open(&location).await.unwrap();
    assert!(operator.lost_shards().await.unwrap().is_empty());
    operator.change_identity().await.unwrap();
    until_status(&heir, &attempt("any"), Status::MayBeLost).await;
}

async fn an_heir_refuses_another_ledger(store: fn() -> Store) {
    let [live, other] = [store(), store()];
    let (machine, location) = ledger_on(&live).await;
    init(&other.location()).await;
    let heir = machine.take_over(&open(&location).await, &other.location()).await;
    assert!(refutation(&heir).await.contains("another ledger") && heir.may_have_moved(0));
    // What it was told goes on to its own heir.
    assert!(refutation(&machine.take_over(&heir, &other.location()).await).await.contains("another ledger"));
}

async fn restarts_siblings_and_heirs_raise_no_alarm(store: fn() -> Store) {
    let store = store();
    let (machine, location) = ledger_on(&store).await;
    let mut sibling = machine.start(&location).await;
    for round in 0..4 {
        machine.pay(&location, &format!("round-{round}")).await;
        let heir = machine.take_over(&sibling, &location).await;
        assert!(!heir.may_have_moved(0));
        std::mem::replace(&mut sibling, heir).close().await.unwrap();
        pay(&sibling, &attempt(&format!("heir-{round}"))).await;
    }
    let _last = machine.start(&location).await;
    assert_eq!(machine.files().len(), 2, "each live edge has a file, and no other");
}

async fn a_witness_that_a_power_cut_left_behind_or_damaged_raises_no_alarm(store: fn() -> Store) {
    let store = store();
    let (machine, location) = ledger_on(&store).await;
    let damages: [fn(&mut Vec<u8>); 5] = [
        |_| {},
        Vec::clear,
        |bytes| bytes.fill(0),
        |bytes| bytes.truncate(20),
        |bytes| *bytes.iter_mut().nth_back(8).unwrap() ^= 1,
    ];
    for (round, damage) in damages.into_iter().enumerate() {
        let edge = machine.start(&location).await;
        let file = machine.folder().list(&location).unwrap().pop().unwrap().file;
        let mut early = fs::read(&file).unwrap();
        pay_all(&edge, &many(&format!("round-{round}"))).await;
        edge.close().await.unwrap();
        damage(&mut early);
        fs::write(file, early).unwrap();
    }
    machine.pay(&location, "last").await;
}

async fn a_stop_that_outlasts_its_run_raises_no_alarm(store: fn() -> Store) {
    let store = store();
    let (machine, location) = ledger_on(&store).await;
    machine.pay(&location, "early").await;
    let _elsewhere = open(&location).await;
    store.age(20 * DAY).await;
    store.upkeep().await;
    store.age(20 * DAY).await;
    until("the run has expired", async || store.number("SELECT count(*) FROM runs").await == 1).await;
    machine.pay(&location, "late").await;
}

async fn an_edge_with_no_lasting_or_writable_folder_pays(store: fn() -> Store) {
    let store = store();
    let (machine, location) = ledger_on(&store).await;
    machine.pay(&location, "first").await;
    fs::remove_dir_all(machine.folder().0).unwrap();
    machine.pay(&location, "second").await;
    fs::remove_dir_all(machine.folder().0).unwrap();
    fs::write(machine.folder().0, "no folder").unwrap();
    machine.pay(&location, "third").await;
}

async fn each_restored_shard_is_noticed(store: fn() -> Store) {
    let (stores, machine) = ([store(), store()], Machine::new());
    let location = listed(&stores);
    init(&location).await;
    stores.iter().for_each(Store::back_up);
    machine.pay(&location, "lost").await;
    stores.iter().for_each(Store::roll_back);
    assert_eq!(replays(&machine.start(&location).await, &many("lost")).await, 0);
    assert_eq!(Operator::open(&location).await.unwrap().lost_shards().await.unwrap(), [0, 1]);
}

async fn growing_and_replacing_raise_no_alarm(store: fn() -> Store) {
    let [first, second, third] = [store(), store(), store()];
    let (machine, location) = ledger_on(&first).await;
    machine.pay(&location, "alone").await;
    let location = listed([&first, &second]);
    join_shards(&location).await;
    machine.pay(&location, "joined").await;
    spread_shards(&location).await;
    machine.pay(&location, "spread").await;
    let location = listed([&first, &third]);
    Growth::open(&location).await.unwrap().join(Some(1)).await.unwrap();
    accept_loss(&location).await;
    machine.pay(&location, "replaced").await;
    machine.pay(&location, "restarted").await;
}

#[tokio::test(start_paused = true)]
async fn a_noticed_loss_still_counts_after_a_restart_in_that_shards_outage() {
    let (stores, machine) = (Simulated::new(2), Machine::new());
    init(&stores.location()).await;
    let edge = machine.start(&stores.location()).await;
    stores.with_database(1, |db| db.execute_batch("DELETE FROM runs")).unwrap();
    edge.close().await.unwrap();
    let _down = stores.stall(1).await;
    let on_the_other = many("any").into_iter().find(|it| Slots::of(it.key.text()) < 512).unwrap();
    assert_eq!(refusal(&machine.start(&stores.location()).await, &on_the_other).await, Status::MayBeLost);
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_move_by_backup_with_the_edges_stopped_needs_only_to_be_confirmed() {
    for [old, new] in [[Store::sqlite(), Store::sqlite()], [Store::postgres(), Store::postgres()]] {
        let (machine, location) = ledger_on(&old).await;
        machine.pay(&location, "before").await;
        if let Store::Postgres(server) = &old {
            old.back_up();
            server.call("psql", &["-1", "-v", "ON_ERROR_STOP=1", "-f", "backup", &new.location()]);
        } else {
            old.execute(&format!("VACUUM INTO '{}'", new.location())).await.unwrap();
        }
        drop(old);
        accept_loss(&new.location()).await;
        machine.pay(&new.location(), "after").await;
        let edge = machine.start(&new.location()).await;
        assert_eq!(replays(&edge, &many("before")).await, many("before").len());
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_crash_and_a_sound_failover_while_the_edge_is_stopped_raise_no_alarm() {
    let (primary, machine) = (Postgres::start(&[]), Machine::new());
    init(&primary.url()).await;
    machine.pay(&primary.url(), "alone").await;
    primary.crash();
    primary.run(&["synchronous_standby_names=*", "larkwire.safe_failovers=on"]);
    let standby = primary.start_standby();
    let edge = machine.start(&primary.url_with(&standby)).await;
    until_status(&edge, &attempt("replicated"), Status::Absent).await;
    pay(&edge, &attempt("replicated")).await;
    edge.close().await.unwrap();

    primary.crash();
    standby.admin().await.batch_execute("SELECT pg_promote()").await.unwrap();
    standby.admin().await.batch_execute("DROP SCHEMA larkwire_standby").await.unwrap();
    connect(&standby.url()).await.batch_execute("DROP SCHEMA IF EXISTS larkwire_standby").await.unwrap();
    machine.pay(&standby.url(), "promoted").await;
}

/// A limit. The store and the witnesses are then the same as if the machine had been off, and the first attempt had never
/// come. That ledger must run the key.
#[tokio::test]
async fn a_short_rollback_that_takes_every_witness_along_goes_unnoticed() {
    let store = Store::sqlite();
    let (machine, location) = ledger_on(&store).await;
    store.back_up();
    machine.pay(&location, "lost").await;
    store.roll_back();
    assert_eq!(Machine::new().start(&location).await.status(&many("lost")[0]).await, Ok(Status::Absent));
}

#[tokio::test]
async fn an_undated_key_runs_once_among_live_copies_on_two_machines() {
    let [(_a, original), (_b, copy)] = [(); 2].map(|()| sqlite_file());
    init(&original).await;
    // Birth times are as coarse as the kernel's ticks.
    tokio::time::sleep(Duration::from_millis(20)).await;
    fs::copy(&original, &copy).unwrap();
    Machine::new().pay(&original, "paid").await;
    assert_eq!(Machine::new().start(&copy).await.status(&many("paid")[0]).await, Ok(Status::MayBeLost));
}

#[tokio::test]
async fn a_trial_on_a_copy_leaves_the_sound_ledger_unmarked() {
    let (machine, (_a, live), (_b, copy)) = (Machine::new(), sqlite_file(), sqlite_file());
    init(&live).await;
    fs::copy(&live, &copy).unwrap();
    machine.start(&copy).await.close().await.unwrap();
    let edge = machine.start(&live).await;
    assert!(refutation(&edge).await.contains(&copy));
    machine.folder().discard(&copy).unwrap();
    until_status(&edge, &attempt("new"), Status::Absent).await;
}

#[tokio::test]
async fn a_command_on_a_backup_of_an_unwitnessed_identity_does_not_hide_its_loss() {
    let store = Store::sqlite();
    let (machine, location) = ledger_on(&store).await;
    store.back_up();
    Operator::after_restore(&location, &[]).await.unwrap().accept_loss().await.unwrap();
    machine.pay(&location, "lost").await;
    store.roll_back();
    Operator::open(&location).await.unwrap().make_per_user("users.example", "sub").await.unwrap();
    assert_eq!(refusal(&machine.start(&location).await, &many("lost")[0]).await, Status::MayBeLost);
}

#[tokio::test]
async fn another_ledger_takes_a_lost_ones_place_once_the_loss_is_announced() {
    let (machine, (_a, path), (_b, other)) = (Machine::new(), sqlite_file(), sqlite_file());
    init(&other).await;
    Operator::after_restore(&other, &[]).await.unwrap();
    tokio::time::sleep(Duration::from_millis(10)).await;
    machine.pay(&path, "lost").await;
    fs::rename(&other, &path).unwrap();
    let edge = machine.start(&path).await;
    assert!(refutation(&edge).await.contains("another ledger"));
    tokio::time::sleep(Duration::from_millis(10)).await;
    Operator::after_restore(&path, &[]).await.unwrap();
    until_status(&edge, &many("lost")[0], Status::MayBeLost).await;
}

#[tokio::test]
async fn an_announced_loss_that_an_edge_finds_again_stays_on_its_shard() {
    let stores = Simulated::new(2);
    init(&stores.location()).await;
    let ways = stores.from_afar(|_| Duration::ZERO, Duration::ZERO);
    let edge = open(&ways.location()).await;
    let cut = ways.stall(1).await;
    stores.with_database(1, |db| db.execute_batch("DELETE FROM runs")).unwrap();
    Operator::after_restore(&stores.location(), &[1]).await.unwrap();
    drop(cut);
    edge.flush().await.unwrap();
    let mut on_the_other = many("any").into_iter().filter(|it| Slots::of(it.key.text()) < 512);
    pay(&edge, &on_the_other.next().unwrap()).await;
    pay(&edge, &Attempt { stamp: edge.stamp(), ..on_the_other.next().unwrap() }).await;

    for host in ["users.example", "more.example"] {
        Operator::open(&stores.location()).await.unwrap().make_per_user(host, "sub").await.unwrap();
        edge.flush().await.unwrap();
        pay(&edge, &on_the_other.next().unwrap()).await;
    }
}

#[tokio::test]
async fn a_deleted_file_is_made_anew_only_once_its_witness_is_discarded() {
    let (machine, (_folder, path)) = (Machine::new(), sqlite_file());
    machine.pay(&path, "paid").await;
    fs::remove_file(&path).unwrap();
    let edge = machine.start(&path).await;
    assert!(refutation(&edge).await.contains("larkwire ledger witness --discard"));
    assert!(!fs::exists(&path).unwrap());

    init(&path).await;
    until("it sees the new one", async || {
        edge.refutation(0).is_some_and(|cause| cause.to_string().contains("another ledger"))
    })
    .await;
    assert_eq!(machine.folder().discard(&path).unwrap().len(), 1);
    until_status(&edge, &attempt("new"), Status::Absent).await;
}

#[tokio::test]
async fn a_file_that_comes_back_is_used_as_if_nothing_had_happened() {
    let (machine, (folder, path)) = (Machine::new(), sqlite_file());
    machine.pay(&path, "paid").await;
    let aside = folder.path().join("aside");
    fs::rename(&path, &aside).unwrap();
    let edge = machine.start(&path).await;
    refutation(&edge).await;
    fs::rename(&aside, &path).unwrap();
    until_status(&edge, &many("paid")[0], paid()).await;
    pay(&edge, &attempt("new")).await;
}

#[tokio::test]
async fn a_file_that_is_moved_whole_pays_and_one_without_its_log_runs_nothing_again() {
    let machine = Machine::new();
    let [(_a, first), (_b, second), (_c, third)] = [(); 3].map(|()| sqlite_file());
    machine.pay(&first, "early").await;
    fs::rename(&first, &second).unwrap();
    // All that follows is in the log.
    fs::copy(&second, &third).unwrap();
    machine.pay(&second, "late").await;
    assert!(refutation(&machine.start(&third).await).await.contains("lacks commits"));
    Operator::after_restore(&third, &[]).await.unwrap();
    assert_eq!(refusal(&machine.start(&third).await, &many("late")[0]).await, Status::MayBeLost);
}

#[tokio::test]
async fn an_edge_that_strayed_to_a_backup_does_not_shut_out_the_live_ledger() {
    let (machine, (_a, live), (_b, backup)) = (Machine::new(), sqlite_file(), sqlite_file());
    machine.pay(&live, "early").await;
    fs::copy(&live, &backup).unwrap();
    machine.pay(&live, "late").await;
    refutation(&machine.start(&backup).await).await;
    machine.pay(&live, "afterwards").await;

    // Once an operator has seated the backup, either could be the ledger.
    Operator::after_restore(&backup, &[]).await.unwrap();
    let stray = machine.start(&backup).await;
    assert!(stray.has_lost_commits());
    accept_loss(&backup).await;
    until_status(&stray, &attempt("there"), Status::Absent).await;
    pay(&stray, &attempt("there")).await;
    assert!(refutation(&machine.start(&live).await).await.contains(&backup));
    pay(&open(&live).await, &attempt("elsewhere")).await;
}

#[tokio::test(start_paused = true)]
async fn a_handle_from_before_a_spread_gets_its_receipt_while_another_shard_is_down() {
    let stores = [(); 2].map(|()| Simulated::new(1));
    let location = larkwire_ledger::join_locations(stores.iter().map(Simulated::location)).unwrap();
    init(&stores[0].location()).await;
    let giver = open(&stores[0].location()).await;
    let mut moving = many("any").into_iter().filter(|it| Slots::of(it.key.text()) >= 512);
    let [used, unused] = [(); 2].map(|()| Attempt {
        stamp: giver.stamp(),
        reading: giver.reading(),
        ..moving.next().unwrap()
    });
    pay(&giver, &used).await;
    join_shards(&location).await;
    spread_shards(&location).await;

    let edge = open(&location).await;
    let _down = stores[0].stall(0).await;
    assert_eq!(edge.status(&used).await, Ok(paid()));
    assert_eq!(refusal(&edge, &used).await, paid());
    assert!(edge.status(&unused).await.is_err());
    assert!(edge.claim(&unused, &payment(), Reclaim::Never).await.is_err());
}
