use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const PLACES: usize = 768;
/// Reads a second.
const RATE: u32 = 3200;
const STEP: Duration = Duration::from_millis(10);

/// An origin that begins so many reads a second, and then takes `latency` for each, given the time.
struct Origin {
    capacity: u32,
    latency: fn(Duration, &mut StdRng) -> Duration,
    /// Whether it answers other requests at once.
    has_quick_path: bool,
}

struct Sent {
    asked: Instant,
    at: Instant,
    due: Instant,
    read: Read,
}

/// For each second, the most bulk reads at the origin, and the longest that one waited for its place. Writes keep so
/// many places.
fn run(origin: Origin, writes: usize, seconds: u32) -> Vec<(usize, Duration)> {
    let began = Instant::now();
    let mut random = StdRng::seed_from_u64(1);
    let mut headroom = Headroom::new(PLACES);
    let mut queue = VecDeque::new();
    let mut reads: Vec<Sent> = Vec::new();
    let mut free_at = began;
    let mut taken = writes;
    let mut record = vec![(0, Duration::ZERO); seconds as usize];
    for step in 0..100 * seconds {
        let now = began + STEP * step;
        let second = &mut record[step as usize / 100];
        for sent in reads.extract_if(.., |sent| sent.due <= now) {
            headroom.on_served(sent.at);
            headroom.end(now, sent.read, Fate::Served(now - sent.at), taken);
            second.1 = second.1.max(sent.at - sent.asked);
        }
        if origin.has_quick_path {
            headroom.on_served(now);
        }
        for sent in reads.iter_mut().filter(|sent| now >= sent.at + 5 * STEP) {
            headroom.review(&mut sent.read, sent.at);
        }
        taken = writes + reads.iter().filter(|sent| !sent.read.is_held()).count();
        queue.extend((0..RATE / 100).map(|_| now));
        queue.retain(|&asked| now - asked < Duration::from_secs(5));
        while (taken < PLACES || headroom.has_room(now, Class::Bulk))
            && let Some(asked) = queue.pop_front()
        {
            free_at = free_at.max(now) + Duration::from_secs(1) / origin.capacity;
            let due = free_at + (origin.latency)(now - began, &mut random);
            let read = headroom.begin(now, Class::Bulk, || true);
            taken += usize::from(!read.is_held());
            reads.push(Sent { asked, at: now, due, read });
        }
        second.0 = second.0.max(reads.len());
    }
    record
}

fn longest_wait(record: &[(usize, Duration)]) -> Duration {
    record.iter().map(|second| second.1).max().unwrap()
}

#[test]
fn a_slow_origin_that_answers_anything_quickly_keeps_no_read_waiting() {
    let origin = Origin { capacity: 1_000_000, latency: |_, _| Duration::from_secs(1), has_quick_path: true };
    assert_eq!(longest_wait(&run(origin, 0, 30)), Duration::ZERO);
}

#[test]
fn one_that_is_slow_at_everything_does_only_until_it_has_been_measured() {
    let latencies: [fn(Duration, &mut StdRng) -> Duration; 2] =
        [|_, _| Duration::from_secs(1), |_, random| Duration::from_millis(random.random_range(200..2000))];
    for latency in latencies {
        let record = run(Origin { capacity: 1_000_000, latency, has_quick_path: false }, 0, 30);
        assert!(longest_wait(&record) < Duration::from_millis(1200), "{record:?}");
        assert_eq!(longest_wait(&record[6..]), Duration::ZERO, "{record:?}");
    }
}

#[test]
fn even_if_its_writes_leave_few_places() {
    let origin =
        Origin { capacity: 1_000_000, latency: |_, _| Duration::from_secs(1), has_quick_path: false };
    let record = run(origin, PLACES - 68, 30);
    assert_eq!(longest_wait(&record[8..]), Duration::ZERO, "{record:?}");
}

#[test]
fn one_that_becomes_slower_under_load_is_measured_again() {
    let latency =
        |time: Duration, _: &mut _| Duration::from_millis(if time.as_secs() < 5 { 300 } else { 1000 });
    for has_quick_path in [false, true] {
        let record = run(Origin { capacity: 1_000_000, latency, has_quick_path }, 0, 60);
        assert_eq!(longest_wait(&record[35..]), Duration::ZERO, "{record:?}");
    }
}

#[test]
fn the_queue_of_an_overloaded_one_stays_near_the_limit() {
    for capacity in [100, 500, 2000] {
        for has_quick_path in [false, true] {
            let latency = |_, _: &mut _| Duration::from_millis(5);
            let record = run(Origin { capacity, latency, has_quick_path }, 0, 30 + 10_000 / capacity);
            // Until its first answers, it looks like a slow origin.
            let first_crowd = if has_quick_path { (UNMEASURED_TIMES + 1) * PLACES } else { 0 };
            let settled = first_crowd.div_ceil(capacity as usize);
            assert!(record[settled..].iter().all(|second| second.0 < 3 * PLACES), "{capacity} {record:?}");
        }
    }
}

#[test]
fn a_read_that_is_not_bulk_is_held_once_a_later_request_has_been_served() {
    let sent = Instant::now();
    let mut headroom = Headroom::new(PLACES);
    let mut read = headroom.begin(sent, Class::Prompt, || true);
    for (served, is_held) in [(sent, false), (sent + STEP, true)] {
        headroom.on_served(served);
        headroom.review(&mut read, sent);
        assert_eq!(read.is_held(), is_held);
    }
}
