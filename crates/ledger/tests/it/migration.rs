//! Dumps of format 1 are migrated, and go on answering. The command's own tests have each release's ledger.

use std::time::Duration;

use larkwire_ledger::operator::{Operator, Resolution};
use larkwire_ledger::{
    Attempt, Error, Key, Ledger, Migration, Options, Origin, Reclaim, Stamp, Status, migrate,
};

use crate::support::*;

on_new_stores!(
    an_edge_waits_for_the_migration_and_then_answers_from_the_old_rows,
    an_old_doubt_is_settled_and_never_taken_over,
    old_rows_bar_their_text_and_leave_their_addresses,
    an_expired_payment_with_no_user_bars_every_user_and_a_copy_does_not,
    a_migrated_ledger_keeps_its_retention_and_its_loss,
    a_loss_that_had_lapsed_stays_so,
    what_the_ledger_cannot_tell_is_said_first_and_can_be_stated,
);

pub(crate) async fn dumped(store: fn() -> Store) -> Store {
    let store = store();
    let dump = match store {
        Store::Postgres(_) => include_str!("format-1-postgres.sql"),
        _ => include_str!("format-1-sqlite.sql"),
    };
    store.execute(dump).await.unwrap();
    store
}

/// Each store's dump holds the same records, which are of 0.1.0.
pub(crate) async fn assert_holds_the_dumped_keys(location: &str) {
    let ledger = open(location).await;
    assert_eq!(refusal(&ledger, &Attempt { caller: caller("", SECRET), ..attempt("paid") }).await, paid());
    // That release told callers apart by too little.
    assert_eq!(
        refusal(&ledger, &Attempt { caller: caller(TOKEN, ""), ..attempt("paid") }).await,
        Status::Taken
    );
    assert_eq!(refusal(&ledger, &attempt("unstored")).await, Status::Unstored { status: 200 });
    assert_eq!(refusal(&ledger, &attempt("resolved")).await, Status::Completed(receipt("by hand")));
    assert_eq!(refusal(&ledger, &attempt("doubtful")).await, Status::InDoubt);
    assert_eq!(Operator::open(location).await.unwrap().list().await.unwrap()[0].key, key("doubtful"));
    pay(&ledger, &stamped("new", &ledger)).await;
}

async fn an_edge_waits_for_the_migration_and_then_answers_from_the_old_rows(store: fn() -> Store) {
    let store = dumped(store).await;
    let location = store.location();
    let old = Stamp {
        ledger: store.number("SELECT identity FROM ledger").await as u64,
        time: store.now().await as u64 / 1000,
    };
    let edge = Ledger::open(&location, options()).await.unwrap();
    assert_eq!(
        edge.claim(&attempt("a"), &payment(), Reclaim::Never).await.err(),
        Some(Error::NeedsMigration)
    );
    assert!(edge.is_migrated() == Some(true) && !edge.is_available());
    assert_eq!(larkwire_ledger::init(&location, &[]).await, Err(Error::NeedsMigration));
    assert_eq!(Operator::open(&location).await.err(), Some(Error::NeedsMigration));

    for was_needed in [true, false] {
        let migrated = migrate(&location, &Migration::default()).await.unwrap();
        assert_eq!((migrated.was_needed, migrated.doubts, migrated.has_lost_commits), (was_needed, 1, false));
    }
    for table in ["sessions", "claims", "settled"] {
        assert!(
            store.execute(&format!("DELETE FROM {table}")).await.is_err(),
            "an old edge could write to {table}"
        );
    }
    until("the edge pays", async || edge.is_available()).await;
    assert_eq!(edge.is_migrated(), Some(true));
    assert_eq!(refusal(&edge, &Attempt { stamp: Some(old), ..attempt("paid") }).await, paid());
    // Its client may have drawn it, and another process have paid it from the stored handle.
    for origin in [Origin::Drawn, Origin::Steerable] {
        let first = Attempt { stamp: Some(old), ..attempt("paid") };
        assert_eq!(
            refused(edge.claim_from(origin, &first, &payment(), Reclaim::Never).await.unwrap()),
            paid()
        );
    }
    pay(&edge, &Attempt { stamp: Some(old), ..attempt("not run yet") }).await;
    assert_holds_the_dumped_keys(&location).await;
}

async fn an_old_doubt_is_settled_and_never_taken_over(store: fn() -> Store) {
    for resolution in [Resolution::Ran(receipt("paid")), Resolution::DidNotRun { dead_edge: None }] {
        let store = dumped(store).await;
        migrate(&store.location(), &Migration::default()).await.unwrap();
        let edge = open(&store.location()).await;
        assert_eq!(
            refused(edge.claim(&attempt("doubtful"), &payment(), Reclaim::InDoubt).await.unwrap()),
            Status::InDoubt
        );
        let mut operator = Operator::open(&store.location()).await.unwrap();
        let doubt = operator.list().await.unwrap().remove(0);
        assert!(doubt.is_old);
        operator.resolve(&doubt, resolution.clone()).await.unwrap();
        if let Resolution::DidNotRun { .. } = resolution {
            pay(&edge, &attempt("doubtful")).await;
        }
        assert_eq!(refusal(&edge, &attempt("doubtful")).await, paid());
        store.age(2 * DAY).await;
        until_status(&edge, &attempt("doubtful"), Status::Forgotten).await;
    }
}

async fn old_rows_bar_their_text_and_leave_their_addresses(store: fn() -> Store) {
    let store = dumped(store).await;
    let per_user = vec![("pay.example".into(), "sub".into())];
    migrate(&store.location(), &Migration { per_user, ..Migration::default() }).await.unwrap();
    let edge = open(&store.location()).await;
    let of = |host, text: &str, secret| {
        let key = Key::new(host, Some(b"ann"), text.as_bytes()).unwrap().named_by("sub");
        Attempt { key, caller: caller(TOKEN, secret), ..attempt("") }
    };
    let retries = |secret| {
        [
            ("pay.example", "paid------------"),
            ("pay.example", "\"paid------------\""),
            ("shared.example", "paid------------"),
        ]
        .map(|(host, text)| of(host, text, secret))
    };
    for (secret, status) in [(SECRET, paid()), ("", Status::Taken)] {
        for retry in retries(secret) {
            assert_eq!(refusal(&edge, &retry).await, status);
        }
    }
    store.age(2 * DAY).await;
    until_status(&edge, &retries(SECRET)[0], Status::Forgotten).await;
    for retry in retries(SECRET) {
        assert_eq!(refusal(&edge, &retry).await, Status::Forgotten);
    }
    pay(&edge, &of("pay.example", "17", SECRET)).await;

    // Nothing says that the address is not this user's under another name.
    Operator::open(&store.location()).await.unwrap().make_per_user("later.example", "sub").await.unwrap();
    let retry = of("later.example", "paid------------", SECRET);
    assert_eq!(refusal(&edge, &retry).await, Status::Forgotten);
    let per_user = vec![("later.example".into(), "sub".into())];
    migrate(&store.location(), &Migration { per_user, ..Migration::default() }).await.unwrap();
    // Nor does that word, where 0.1.0 has run.
    assert_eq!(refusal(&edge, &retry).await, Status::Forgotten);
}

/// The dump as if 0.3.0 had written it. The record of `paid` ends with `user`, and another scope has a row of that text.
async fn dumped_by_last_release(store: fn() -> Store, user: &str, marks: &str) -> Store {
    let store = dumped(store).await;
    let (meaning, flags, place) = ("aa".repeat(16), "02000000000001", "bb".repeat(12));
    let tail = format!("{meaning}{flags}{place}{user}{marks}");
    let [paid, other] =
        ["aca8eb484d129b04", "0123456789abcdef"].map(|scope| format!("ac6638ded93902d6{scope}"));
    let (paid, other, record) = match store {
        Store::Postgres(_) => (format!("'{paid}'"), format!("'{other}'"), format!("record || '\\x{tail}'")),
        _ => (format!("x'{paid}'"), format!("x'{other}'"), format!("unhex(hex(record) || '{tail}')")),
    };
    let sql = format!(
        "DELETE FROM claims; DELETE FROM sessions; DELETE FROM settled WHERE id <> {paid};
        UPDATE settled SET record = {record};
        INSERT INTO settled (id, settled_at, record) SELECT {other}, settled_at, record FROM settled"
    );
    store.execute(&sql).await.unwrap();
    store
}

async fn an_expired_payment_with_no_user_bars_every_user_and_a_copy_does_not(store: fn() -> Store) {
    const PROOF: &str = "f19c006c777066e7";
    const CARRIED_PROOF: &str = "f19c006c777066e73030303030313233f19c006c776b70e7";
    // A user's fingerprint can end as a record with no user does.
    let users = ["00".into(), format!("01{}", "cc".repeat(32)), format!("01{}00", "cc".repeat(31))];
    for (user, marks) in users.iter().flat_map(|user| [(user, PROOF), (user, CARRIED_PROOF)]) {
        let store = dumped_by_last_release(store, user, marks).await;
        let per_user = vec![("pay.example".into(), "sub".into())];
        migrate(&store.location(), &Migration { per_user, ..Migration::default() }).await.unwrap();
        let edge = open(&store.location()).await;
        store.age(2 * DAY).await;
        until("both rows expire", async || store.number("SELECT kept FROM ledger").await == 2).await;
        let key = Key::new("pay.example", Some(b"bob"), b"paid------------").unwrap().named_by("sub");
        let bobs = Attempt { key, ..attempt("") };
        if user == "00" {
            assert_eq!(refusal(&edge, &bobs).await, Status::Forgotten);
        } else {
            pay(&edge, &bobs).await;
        }
    }
}

/// It lost commits nine days ago, and has a retention of one.
async fn with_a_loss(store: fn() -> Store, is_of_last_release: bool) -> Store {
    let store = dumped(store).await;
    let additions = match store {
        _ if !is_of_last_release => "",
        Store::Postgres(_) => {
            "CREATE FUNCTION count_doubts() RETURNS bigint RETURN 0;
            CREATE FUNCTION lost_at() RETURNS bigint RETURN (SELECT noticed_at FROM losses)"
        }
        _ => "CREATE TABLE earlier_losses (noticed_at INTEGER)",
    };
    let sql = format!(
        "UPDATE ledger SET horizon = now - {DAY} - 2000;
        CREATE TABLE losses (noticed_at bigint NOT NULL); INSERT INTO losses SELECT now - 9 * {DAY}.0 FROM ledger;
        {additions}"
    );
    store.execute(&sql).await.unwrap();
    store
}

async fn a_loss_that_had_lapsed_stays_so(store: fn() -> Store) {
    let store = with_a_loss(store, false).await;
    assert!(!migrate(&store.location(), &Migration::default()).await.unwrap().has_lost_commits);
    pay(&open(&store.location()).await, &attempt("new")).await;
}

async fn what_the_ledger_cannot_tell_is_said_first_and_can_be_stated(store: fn() -> Store) {
    for is_stated in [false, true] {
        let per_user = vec![("pay.example".into(), "sub".into())];
        let migration = Migration {
            per_user,
            no_earlier_release: is_stated,
            accept_loss: is_stated,
            ..Migration::default()
        };
        let says = async |store: &Store, flag| {
            let assumptions = migration.assumptions(&store.location()).await.unwrap();
            assert_eq!(
                Vec::from_iter(assumptions.iter().map(|it| it.contains(flag))),
                vec![true; usize::from(!is_stated)]
            );
        };
        let lost = with_a_loss(store, true).await;
        says(&lost, "--accept-loss").await;
        assert_eq!(migrate(&lost.location(), &migration).await.unwrap().has_lost_commits, !is_stated);

        let store =
            dumped_by_last_release(store, &format!("01{}", "cc".repeat(32)), "f19c006c777066e7").await;
        store.execute(&format!("UPDATE ledger SET horizon = now - 30 * {DAY}.0")).await.unwrap();
        says(&store, "--no-earlier-release").await;
        migrate(&store.location(), &migration).await.unwrap();
        let edge = open(&store.location()).await;
        store.age(2 * DAY).await;
        until("both rows expire", async || store.number("SELECT kept FROM ledger").await == 2).await;
        let key = Key::new("pay.example", Some(b"bob"), b"paid------------").unwrap().named_by("sub");
        let status = edge.status(&Attempt { key, ..attempt("") }).await.unwrap();
        assert_eq!(status, if is_stated { Status::Absent } else { Status::Forgotten });
    }
}

async fn a_migrated_ledger_keeps_its_retention_and_its_loss(store: fn() -> Store) {
    let store = with_a_loss(store, true).await;
    assert!(migrate(&store.location(), &Migration::default()).await.unwrap().has_lost_commits);
    let hasty =
        open_with(&store.location(), Options { retention: Duration::from_secs(1), ..options() }).await;
    store.upkeep().await;
    assert_eq!(store.number("SELECT now - horizon FROM ledger").await, DAY + 2000);
    assert_eq!(refusal(&hasty, &attempt("new")).await, Status::MayBeLost);
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn beside_migrated_shards_only_a_backup_of_that_very_shard_is_fenced() {
    let [first, second, other, backup] = [(); 4].map(|()| Postgres::start(&[]));
    for server in [&first, &other, &backup] {
        server.admin().await.batch_execute(include_str!("format-1-postgres.sql")).await.unwrap();
    }
    other.admin().await.batch_execute("UPDATE larkwire.ledger SET identity = 7").await.unwrap();
    let list = |servers: [&Postgres; 2]| servers.map(Postgres::url).join(" ");
    migrate(&first.url(), &Migration::default()).await.unwrap();
    larkwire_ledger::Growth::open(&list([&first, &second])).await.unwrap().join(None).await.unwrap();

    for (wrong, servers) in
        [(&other, [&other, &second]), (&other, [&first, &other]), (&backup, [&first, &backup])]
    {
        let error = migrate(&list(servers), &Migration::default()).await.unwrap_err();
        assert!(error.to_string().contains("nothing was changed"), "{error}");
        wrong.admin().await.batch_execute("SELECT FROM larkwire.claims").await.unwrap();
    }
    assert!(migrate(&list([&backup, &second]), &Migration::default()).await.unwrap().has_lost_commits);
}

#[tokio::test]
async fn sqlite_shards_are_merged_into_the_first_by_a_run_that_follows_one_that_was_cut_short() {
    let stores = [dumped(Store::sqlite).await, dumped(Store::sqlite).await];
    for (index, store) in stores.iter().enumerate() {
        let membership = String::from_iter(old_membership(index).iter().map(|byte| format!("{byte:02x}")));
        let sql = format!(
            "CREATE TABLE shard AS SELECT 2 AS version, x'{membership}' AS membership;
            UPDATE ledger SET identity = 1 + {index}"
        );
        store.execute(&sql).await.unwrap();
    }
    // The second has every key, and more than one transaction copies. The first takes only some of them at first.
    let more = "WITH RECURSIVE numbers (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM numbers WHERE n < 5000)
        INSERT INTO settled SELECT NULL, randomblob(16), settled_at, record FROM numbers, settled WHERE position = 1";
    stores[1].execute(more).await.unwrap();
    let fills_up = "DELETE FROM claims; DELETE FROM settled;
        CREATE TABLE old (id BLOB NOT NULL UNIQUE, settled_at INTEGER NOT NULL, is_kept INTEGER NOT NULL, record BLOB NOT NULL);
        CREATE TRIGGER is_full BEFORE INSERT ON old WHEN (SELECT max(rowid) FROM old) > 3000 BEGIN SELECT RAISE(ABORT, 'full'); END";
    stores[0].execute(fills_up).await.unwrap();
    let [first, second] = [0, 1].map(|shard| stores[shard].location());

    migrate(&listed(&stores), &Migration::default()).await.unwrap_err();
    assert_eq!(Operator::open(&first).await.err(), Some(Error::NeedsMigration));
    stores[0].execute("DROP TRIGGER is_full").await.unwrap();
    let migrated = migrate(&listed(&stores), &Migration::default()).await.unwrap();
    assert_eq!((migrated.merged_into.as_ref(), migrated.doubts), (Some(&first), 1));
    assert_eq!(stores[0].number("SELECT count(*) FROM old").await, 5003);
    assert_holds_the_dumped_keys(&first).await;
    assert!(Operator::open(&second).await.is_err_and(|error| error.to_string().contains("merged")));
}

/// What shard `index` of two says of itself in format 1.
fn old_membership(index: usize) -> Vec<u8> {
    let slots = Vec::from_iter((0..larkwire_ledger::SLOTS).map(|slot| (slot % 2, None::<usize>)));
    let map = (7_i64, 2_i64, vec![(1_i64, 0_i64), (2, 0)], slots, [0_i64; 3], None::<i64>);
    postcard::to_stdvec(&(index, map)).unwrap()
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_backup_from_before_the_ledger_had_shards_is_taken_on_the_operators_word() {
    let second = dumped(Store::postgres).await;
    let membership = String::from_iter(old_membership(1).iter().map(|byte| format!("{byte:02x}")));
    let sql = format!(
        "CREATE TABLE shard AS SELECT 2::bigint AS version, '\\x{membership}'::bytea AS membership;
        UPDATE ledger SET identity = 2"
    );
    second.execute(&sql).await.unwrap();
    let word = Migration { first_is_backup: true, ..Migration::default() };
    // The other shard is in format 1 the first time, and has been migrated the second.
    for (round, earlier) in [("one", Vec::new()), ("two", many("one"))] {
        let backup = dumped(Store::postgres).await;
        let location = listed([&backup, &second]);
        let error = migrate(&location, &Migration::default()).await.unwrap_err().to_string();
        assert!(error.contains("nothing was changed") && error.contains("--first-is-backup"), "{error}");
        migrate(&listed([&second, &backup]), &word).await.unwrap_err();
        backup.execute("SELECT FROM claims").await.unwrap();

        migrate(&location, &word).await.unwrap();
        Operator::after_restore(&location, &[0]).await.unwrap();
        let edge = open(&location).await;
        assert_eq!(refusal(&edge, &attempt("paid")).await, paid());
        assert_eq!(replays(&edge, &earlier).await, second.results().await);
        accept_loss(&location).await;
        pay_all(&open(&location).await, &many(round)).await;
    }
}

/// Two shards of format 1.
async fn dumped_shards() -> [Store; 2] {
    let stores = [dumped(Store::postgres).await, dumped(Store::postgres).await];
    for (index, store) in stores.iter().enumerate() {
        let membership = String::from_iter(old_membership(index).iter().map(|byte| format!("{byte:02x}")));
        let sql = format!(
            "CREATE TABLE shard AS SELECT 2::bigint AS version, '\\x{membership}'::bytea AS membership;
            UPDATE ledger SET identity = 1 + {index}"
        );
        store.execute(&sql).await.unwrap();
    }
    stores
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn two_migrations_of_one_ledger_take_each_others_backups() {
    let [first, second] = [dumped_shards().await, dumped_shards().await];
    for stores in [&first, &second] {
        migrate(&listed(stores), &Migration::default()).await.unwrap();
    }
    let mut operator = Operator::after_restore(&listed([&second[0], &first[1]]), &[1]).await.unwrap();
    assert_eq!(operator.lost_shards().await, Ok(vec![1]));
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_dump_that_holds_up_the_migration_leaves_every_shard_as_it_was() {
    let stores = dumped_shards().await;
    let dump = connect(&stores[1].location()).await;
    dump.batch_execute("BEGIN; LOCK TABLE larkwire.settled IN ACCESS SHARE MODE").await.unwrap();
    let migrated = migrate(&listed(&stores), &Migration::default()).await;
    assert!(migrated.unwrap_err().to_string().contains("nothing was changed"));
    for store in &stores {
        let claim = "WITH new AS (INSERT INTO claims VALUES (gen_random_uuid(), 7, 7, true, '') RETURNING 1) SELECT count(*) FROM new";
        assert_eq!(store.number(claim).await, 1);
    }
}

/// A key that 0.1.0 ran and let expire leaves the same store as one that it never saw.
#[tokio::test]
async fn a_key_that_format_1_had_forgotten_runs_again_and_the_migration_says_so() {
    let store = dumped(Store::sqlite).await;
    store.execute("DELETE FROM settled").await.unwrap();
    assert!(migrate(&store.location(), &Migration::default()).await.unwrap().may_have_forgotten_keys);
    pay_all(&open(&store.location()).await, &["paid", "never seen"].map(attempt)).await;

    let new = Store::sqlite();
    init(&new.location()).await;
    let migrated = migrate(&new.location(), &Migration::default()).await.unwrap();
    assert!(!migrated.was_needed && !migrated.may_have_forgotten_keys);
}

#[tokio::test]
async fn a_handle_that_has_got_an_old_rows_receipt_runs_for_no_other_user() {
    let store = dumped(Store::sqlite).await;
    let per_user = vec![("pay.example".into(), "sub".into())];
    migrate(&store.location(), &Migration { per_user, ..Migration::default() }).await.unwrap();
    let ledger = open(&store.location()).await;
    let handle = |user: &str| {
        let key =
            Key::new("pay.example", Some(user.as_bytes()), b"paid------------").unwrap().named_by("sub");
        Attempt { key, stamp: ledger.stamp(), key_may_be_older: true, ..attempt("") }
    };
    assert_eq!(refusal(&ledger, &handle("guest")).await, paid());
    // The dump's row has no user. One that names the guest would be hidden from the member.
    store.execute("DELETE FROM old_settled").await.unwrap();
    assert_eq!(refusal(&ledger, &handle("member")).await, Status::Taken);
}
