use std::pin::pin;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::join_all;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::*;

fn lane(interactive: bool) -> Lane {
    if interactive { Lane::Interactive } else { Lane::Bulk }
}

#[tokio::test(start_paused = true)]
async fn interactive_requests_pass_those_in_the_queue_and_everyone_gets_a_turn() {
    let (queue, order) = (Arc::new(RequestQueue::new()), Arc::new(Mutex::new(Vec::new())));
    let requests = [[false; 1000], [true; 1000]].concat().into_iter().map(|interactive| {
        let (queue, order) = (queue.clone(), order.clone());
        tokio::spawn(async move {
            assert!(queue.wait(lane(interactive)).await);
            order.lock().push(interactive);
        })
    });
    let requests: Vec<_> = requests.collect();
    tokio::task::spawn(async {}).await.unwrap();
    let keeper = queue.clone();
    tokio::spawn(async move { keeper.keep().await });
    assert!(join_all(requests).await.iter().all(Result::is_ok));
    assert!(order.lock()[BULK_STARTS..][..1000].iter().all(|&interactive| interactive));
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(queue.lag(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn when_no_round_ends_bulk_requests_are_turned_away_first() {
    let queue = RequestQueue::new();
    for (interactive, starts, patience) in [(false, BULK_STARTS, 2), (true, INTERACTIVE_STARTS, 5)] {
        let began = driver::now();
        let turns = join_all((0..600).map(|_| queue.wait(lane(interactive)))).await;
        assert_eq!(turns.iter().filter(|&&came| came).count(), starts);
        assert_eq!((driver::now() - began).as_secs(), patience);
    }
}

#[tokio::test(start_paused = true)]
async fn while_packets_pile_up_only_interactive_requests_start_and_the_queue_closes_to_bulk_ones() {
    let queue = Arc::new(RequestQueue::new());
    let join = |interactive, count| {
        let queue = queue.clone();
        tokio::spawn(async move { join_all((0..count).map(|_| queue.wait(lane(interactive)))).await })
    };
    // Each poll of the keeper is a round, so the test decides what the worker finds in between.
    let mut keeper = Box::pin(queue.keep());
    let mut rounds = async |packets| {
        for _ in 0..100 {
            queue.on_packets(packets);
            assert!(keeper.as_mut().now_or_never().is_none());
            tokio::task::yield_now().await;
        }
    };
    let (tiles, rides) = (join(false, BULK_STARTS + 512), join(true, 2 * INTERACTIVE_STARTS));
    rounds(BEHIND_PACKETS).await;
    assert!(rides.is_finished());
    assert_eq!(queue.load.lock().waiting, 512);

    let now = driver::now();
    let state = |at| (queue.lets_in(at, Part::Rest), queue.is_strained(at));
    assert_eq!((state(now), state(now + PEAK)), ((true, false), (true, true)));
    queue.on_packets(driver::DATAGRAMS_PER_TURN);
    assert_eq!(state(now + PEAK), (false, true));

    rounds(1).await;
    assert!(tiles.await.unwrap().into_iter().all(|came| came));
    assert_eq!(state(now + PEAK + AFTERMATH), (true, false));
}

#[tokio::test(start_paused = true)]
async fn a_few_scouts_pass_the_queue_and_the_others_join_it() {
    let queue = RequestQueue::new();
    let starts_at_once = |lane| (0..200).filter(|_| queue.wait(lane).now_or_never().is_some()).count();
    assert_eq!([Lane::Bulk, Lane::Scout].map(starts_at_once), [BULK_STARTS, SCOUT_STARTS]);
}

#[tokio::test(start_paused = true)]
async fn a_long_wait_must_last_before_it_overwhelms_a_worker_unless_it_is_hopeless() {
    let is_overwhelmed_after = |bursts, wait| {
        let (queue, now) = (RequestQueue::new(), driver::now() + PEAK);
        for _ in 0..bursts {
            let mut load = queue.load.lock();
            (load.formed, load.waiting, load.pace, load.promised) =
                (Some(now - PEAK), 1000, wait / 1000, None);
            drop(load);
            queue.lets_in(now, Part::First);
        }
        queue.is_overwhelmed(now)
    };
    assert!(!is_overwhelmed_after(50, LONG_WAIT + 2 * HALVING));
    assert!(is_overwhelmed_after(200, LONG_WAIT + 2 * HALVING));
    assert!(is_overwhelmed_after(1, LONG_WAIT + 5 * HALVING));
}

/// What became of the bursts offered to a worker.
#[derive(Debug, Default)]
struct Fates {
    served: usize,
    bursts_refused: usize,
    /// Requests of bursts that were let in, and that were shed all the same.
    wasted: usize,
    /// Bursts that arrived while repair was paused.
    bursts_strained: usize,
}

/// For 30 s, offers bursts of 40 at random times to a worker that serves 8,000 requests a second.
async fn offer(times_capacity: f64, round_trip: Option<Duration>) -> Fates {
    let (queue, fates) = (Arc::new(RequestQueue::new()), Arc::new(Mutex::new(Fates::default())));
    let (worker, tally) = (queue.clone(), fates.clone());
    tokio::spawn(async move {
        let (mut keeper, mut ends, mut counted) = (pin!(worker.keep()), tokio::time::Instant::now(), 0);
        loop {
            keeper.as_mut().now_or_never();
            tokio::task::yield_now().await;
            // A round lasts as long as what started in it, and no less than a usual one.
            let served = tally.lock().served;
            let started = served.saturating_sub(std::mem::replace(&mut counted, served)).max(BULK_STARTS);
            ends += Duration::from_micros(125) * started as u32;
            tokio::time::sleep_until(ends).await;
        }
    });
    let (mut rng, mut at) = (Xoshiro256PlusPlus::seed_from_u64(1), tokio::time::Instant::now());
    let end = at + Duration::from_secs(30);
    while at < end {
        at += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / (200.0 * times_capacity));
        tokio::time::sleep_until(at).await;
        let (queue, fates) = (queue.clone(), fates.clone());
        tokio::spawn(async move {
            let is_warned = is_recent(queue.load.lock().shed_at, driver::now());
            fates.lock().bursts_strained += usize::from(queue.is_strained(driver::now()));
            if !queue.lets_in(driver::now(), Part::First) {
                return fates.lock().bursts_refused += 1;
            }
            let request =
                async |lane| match queue.lets_in(driver::now(), Part::Rest) && queue.wait(lane).await {
                    true => fates.lock().served += 1,
                    false => fates.lock().wasted += 1,
                };
            let scout = round_trip.filter(|_| is_warned);
            if let Some(round_trip) = scout {
                request(Lane::Scout).await;
                sleep(round_trip).await;
            }
            join_all((usize::from(scout.is_some())..40).map(|_| request(Lane::Bulk))).await;
        });
    }
    std::mem::take(&mut fates.lock())
}

#[tokio::test(start_paused = true)]
async fn bursts_that_meet_by_chance_are_not_shed_at_nine_tenths_of_the_peak() {
    let fates = offer(0.9, None).await;
    assert_eq!((fates.bursts_refused, fates.wasted), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn repair_is_paused_in_a_heavy_overload_but_not_in_a_slight_one() {
    let (slight, heavy) = (offer(1.05, None).await, offer(3.0, None).await);
    assert!(slight.bursts_refused > 100 && slight.bursts_strained < 30 * 210 / 10, "{slight:?}");
    let scouted = offer(1.3, Some(Duration::from_millis(130))).await;
    assert!(scouted.bursts_refused > 1000 && scouted.bursts_strained < 30 * 260 / 10, "{scouted:?}");
    assert!(heavy.bursts_strained > 30 * 600 * 9 / 10, "{heavy:?}");
}

#[tokio::test(start_paused = true)]
async fn past_its_peak_a_worker_stays_busy_and_serves_the_bursts_that_it_lets_in() {
    for times_capacity in [1.2, 2.0, 4.0] {
        for round_trip in [None, Some(Duration::ZERO), Some(Duration::from_millis(130))] {
            let fates = offer(times_capacity, round_trip).await;
            assert!(fates.served <= 30 * 8100, "the model worker is too fast: {fates:?}");
            assert!(fates.served > 30 * 8000 * 9 / 10, "{times_capacity} times, {round_trip:?}: {fates:?}");
            assert!(fates.wasted < fates.served / 50, "{times_capacity} times, {round_trip:?}: {fates:?}");
        }
    }
}
