//! If a library began to wait in a way that the hooks do not cover, these would hang or fail.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use nix::libc::CLOCK_MONOTONIC;

use super::hooks::real_time;

const MINUTE: Duration = Duration::from_secs(60);

fn seconds_in_sqlite() -> i64 {
    let sqlite = rusqlite::Connection::open_in_memory().unwrap();
    sqlite.query_row("SELECT unixepoch()", [], |row| row.get(0)).unwrap()
}

#[test]
fn every_kind_of_wait_moves_every_clock_by_its_length() {
    super::start();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (_sender, receiver) = mpsc::channel::<()>();
    let waits: [&dyn Fn(); 3] =
        [&|| thread::sleep(MINUTE), &|| assert!(receiver.recv_timeout(MINUTE).is_err()), &|| {
            runtime.block_on(async { tokio::time::sleep(MINUTE).await })
        }];
    for wait in waits {
        let monotonic = Instant::now();
        let wall = SystemTime::now();
        let sqlite = seconds_in_sqlite();
        wait();
        for passed in [monotonic.elapsed(), wall.elapsed().unwrap()] {
            assert!(passed >= MINUTE && passed < MINUTE + Duration::from_millis(5), "{passed:?}");
        }
        assert!((60..=61).contains(&(seconds_in_sqlite() - sqlite)));
    }
}

#[test]
fn time_stands_still_while_a_thread_works() {
    super::start();
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let until = real_time(CLOCK_MONOTONIC) + Duration::from_millis(200);
        while real_time(CLOCK_MONOTONIC) < until {}
        sender.send(()).unwrap();
    });
    assert_eq!(receiver.recv_timeout(Duration::from_millis(5)), Ok(()));
}

#[test]
fn threads_that_keep_waking_each_other_are_never_taken_for_asleep() {
    super::start();
    let (to_echo, from_test) = mpsc::channel();
    let (to_test, from_echo) = mpsc::channel();
    thread::spawn(move || from_test.iter().for_each(|round: u32| to_test.send(round).unwrap()));
    for round in 0..20_000 {
        to_echo.send(round).unwrap();
        assert_eq!(from_echo.recv_timeout(Duration::from_secs(1)), Ok(round));
    }
}
