//! A location never leads to a second ledger by mistake.

use std::fs;

use crate::sqlite::assert_unusable;
use crate::support::*;

#[tokio::test]
async fn paths_that_are_run_together_make_no_new_ledger() {
    let folder = tempfile::tempdir().unwrap();
    let [a, b, plain] = ["a.db", "b.db", "plain"].map(|name| folder.path().join(name).display().to_string());
    fs::write(&plain, "").unwrap();
    let lists = [" ", "\t", ",", ", ", ";", ":", "\\n"].map(|between| format!("{a}{between}{b}"));
    let others = [format!("{a} b.db"), format!("{plain} other"), format!("{a} "), format!("{a}\r")];
    for list in lists.iter().chain(&others) {
        assert_unusable(list, "several").await;
    }
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);

    let spaced = folder.path().join("Application Support/my ledger, new.db").display().to_string();
    pay(&open(&spaced).await, &attempt("a")).await;
}

#[tokio::test]
async fn a_file_with_a_second_name_is_refused_and_a_symbolic_link_is_not() {
    let (folder, path) = sqlite_file();
    let [hard, soft] = ["hard.db", "soft.db"].map(|name| folder.path().join(name).display().to_string());
    let first = open(&path).await;
    pay(&first, &attempt("a")).await;
    std::os::unix::fs::symlink(&path, &soft).unwrap();
    assert_eq!(refusal(&open(&soft).await, &attempt("a")).await, paid());
    fs::hard_link(&path, &hard).unwrap();
    assert_unusable(&hard, "hard link").await;
}

#[tokio::test]
#[ignore = "needs root; run crates/ledger/cluster/test.sh"]
async fn a_file_that_is_mounted_without_its_folder_is_refused() {
    struct Mount<'a>(&'a str);
    impl Drop for Mount<'_> {
        fn drop(&mut self) {
            let _ = std::process::Command::new("umount").args(["--lazy", self.0]).status();
        }
    }
    let [(_one, path), (_two, mounted)] = [sqlite_file(), sqlite_file()];
    let _first = open(&path).await;
    fs::write(&mounted, "").unwrap();
    assert!(
        std::process::Command::new("mount").args(["--bind", &path, &mounted]).status().unwrap().success()
    );
    let _mount = Mount(&mounted);
    assert_unusable(&mounted, "mount its folder").await;
}

#[tokio::test]
async fn copies_of_one_file_are_different_ledgers_that_keep_its_keys() {
    let [(_image, image), (_a, a), (_b, b)] = [(); 3].map(|()| sqlite_file());
    let first = open(&image).await;
    pay(&first, &attempt("before")).await;
    let identity = first.identity();
    let waiting = stamped("waiting", &first);
    first.close().await.unwrap();
    // A restart, or a reboot, voids no handle.
    let restarted = open(&image).await;
    assert_eq!(restarted.identity(), identity);
    pay(&restarted, &waiting).await;
    restarted.close().await.unwrap();

    for copy in [&a, &b] {
        fs::copy(&image, copy).unwrap();
    }
    let (a, b) = (open(&a).await, open(&b).await);
    let handle = stamped("after", &a);
    pay(&a, &handle).await;
    assert_eq!(refusal(&b, &handle).await, larkwire_ledger::Status::WrongLedger);
    assert_eq!(refusal(&b, &attempt("before")).await, paid());
    assert_eq!(refusal(&b, &attempt("unstamped")).await, larkwire_ledger::Status::MayBeLost);
}

#[tokio::test]
async fn a_file_in_the_middle_of_a_checkpoint_passes_the_check() {
    let (folder, path) = sqlite_file();
    let ledger = open(&path).await;
    let db = rusqlite::Connection::open(&path).unwrap();
    db.execute_batch("PRAGMA wal_checkpoint").unwrap();
    let old_length = fs::metadata(&path).unwrap().len();
    claim(&ledger, &attempt("a")).await.complete(&receipt(&"x".repeat(20_000))).await.unwrap();
    let [copy, log] = ["copy.db", "copy.db-wal"].map(|name| folder.path().join(name).display().to_string());
    fs::copy(format!("{path}-wal"), &log).unwrap();
    ledger.close().await.unwrap();
    db.execute_batch("PRAGMA wal_checkpoint").unwrap();
    drop(db);
    // A checkpoint writes the first page, which counts the pages, before the file grows.
    assert!(fs::copy(&path, &copy).unwrap() > old_length);
    fs::File::options().write(true).open(&copy).unwrap().set_len(old_length).unwrap();
    assert_eq!(larkwire_ledger::check_stores(&copy), Ok(()));

    fs::remove_file(log).unwrap();
    assert!(larkwire_ledger::check_stores(&copy).unwrap_err().to_string().contains("malformed"));
}

#[tokio::test]
async fn a_copy_of_a_running_edges_file_honours_none_of_its_later_stamps() {
    let store = Store::sqlite();
    let Store::Sqlite(folder, path) = &store else { unreachable!() };
    let original = open(path).await;
    store.back_up();
    let copied_at = store.now().await;
    let copy = open(folder.path().join("backup").to_str().unwrap()).await;
    until("a second has passed", async || original.stamp().unwrap().time as i64 * 1000 > copied_at).await;
    let handle = stamped("after", &original);
    pay(&original, &handle).await;
    until("the copy's clock has passed that too", async || {
        copy.stamp().unwrap().time > handle.stamp.unwrap().time
    })
    .await;
    assert_eq!(refusal(&copy, &handle).await, larkwire_ledger::Status::WrongLedger);
}

#[tokio::test]
async fn files_are_no_shards() {
    let [(one, a), (_two, b)] = [sqlite_file(), sqlite_file()];
    for list in [format!("{a}\n{b}"), format!("{a}\npostgres://postgres@127.0.0.1:1/postgres")] {
        assert_unusable(&list, "one file").await;
        assert!(larkwire_ledger::check_stores(&list).is_err());
        assert!(larkwire_ledger::init(&list, &[]).await.is_err());
        assert!(larkwire_ledger::Growth::open(&list).await.is_err());
    }
    assert_eq!(fs::read_dir(&one).unwrap().count(), 0);
}
