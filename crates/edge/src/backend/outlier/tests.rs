use super::*;

fn roll(seed: &mut u64, sides: u64) -> u64 {
    *seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
    (*seed >> 33) % sides
}

/// Plays `looks` of 100 ms. `serve` gives a request's wait in ms, or `None` for an error, from the backend, the
/// look and a random number under 100. Returns which backends were in after each look.
fn play(
    backends: usize,
    per_look: usize,
    looks: u32,
    serve: impl Fn(usize, u32, u64) -> Option<u64>,
) -> Vec<Vec<bool>> {
    let (start, mut outliers, mut seed) = (Instant::now(), Outliers::new(backends), 1_u64);
    let mut standings = vec![Standing::In; backends];
    let look = |look| {
        let mut looks = Vec::new();
        for (index, standing) in standings.iter().enumerate() {
            let mut sample = Sample::default();
            let requests = match standing {
                Standing::In => per_look,
                Standing::Trial(_) => 1,
                Standing::Out(_) => 0,
            };
            for _ in 0..requests {
                match serve(index, look, roll(&mut seed, 100)) {
                    Some(ms) => sample.add_wait(Duration::from_millis(ms)),
                    None => sample.add_error(),
                }
            }
            looks.push((sample, true));
        }
        standings = outliers.judge(start + Duration::from_millis(100) * look, &looks);
        standings.iter().map(|&standing| standing == Standing::In).collect()
    };
    (0..looks).map(look).collect()
}

#[test]
fn failing_backends_leave_within_a_second_and_return_once_they_work() {
    for per_look in [1, 10, 1000] {
        let ins = play(3, per_look, 400, |backend, look, _| {
            (backend == 2 || !(50..150).contains(&look)).then_some(5)
        });
        assert!(ins[60..150].iter().all(|ins| ins == &[false, false, true]), "{per_look}");
        assert_eq!(ins[399], [true; 3]);
    }
}

#[test]
fn one_that_fails_a_third_of_its_requests_is_mostly_out() {
    let ins = play(3, 10, 1200, |backend, _, dice| (backend > 0 || dice > 33).then_some(5));
    assert!(ins.iter().filter(|ins| ins[0]).count() < 60);
}

#[test]
fn a_slow_backend_leaves_but_half_of_the_pool_stays() {
    let ins = play(4, 10, 100, |backend, _, _| Some(if backend == 3 { 5 } else { 400 }));
    assert!(ins[10..].iter().all(|ins| ins.iter().filter(|&&is_in| is_in).count() == 2 && ins[3]));
}

#[test]
fn when_all_fail_one_stays() {
    let ins = play(3, 10, 600, |backend, look, _| (look < 20 * backend as u32).then_some(5));
    assert!(ins.iter().all(|ins| ins.contains(&true)));
}

#[test]
fn equal_backends_stay_in_whatever_the_traffic() {
    let mixes: [fn(u64) -> Option<u64>; 4] = [
        |dice| (dice >= 3).then_some(5),
        |dice| (dice >= 50).then_some(5),
        |dice| Some(if dice < 50 { 1 } else { 500 }),
        |dice| Some(if dice < 10 { 28_000 } else { dice }),
    ];
    for (mix, serve) in mixes.into_iter().enumerate() {
        for (backends, per_look) in [(2, 1), (10, 1), (10, 50)] {
            let ins = play(backends, per_look, 3000, |_, _, dice| serve(dice)).concat();
            let out = ins.iter().filter(|&&is_in| !is_in).count();
            assert!(out * 100 < ins.len(), "mix {mix}, {backends} backends, {per_look} a look: {out}");
        }
    }
}

/// Apps ask for one kind of thing at a time, so a pool's waits and errors come in bursts.
#[test]
fn equal_backends_stay_in_when_all_change_at_once() {
    let phases: [fn(u32, u64) -> Option<u64>; 4] = [
        |look, _| Some(if look % 50 < 40 { 2 } else { 800 }),
        |look, dice| Some(if look % 7 == 0 { 300 + dice } else { 3 }),
        |look, dice| Some(if dice < u64::from(look % 100) { 400 } else { 5 }),
        |look, _| (look % 100 < 80).then_some(5),
    ];
    for (phase, serve) in phases.into_iter().enumerate() {
        for (backends, per_look) in [(2, 1), (3, 10), (3, 300), (10, 50)] {
            let ins = play(backends, per_look, 3000, |_, look, dice| serve(look, dice)).concat();
            let out = ins.iter().filter(|&&is_in| !is_in).count();
            assert!(out * 100 < ins.len(), "phase {phase}, {backends} backends, {per_look} a look: {out}");
        }
    }
}

/// Plays 5 minutes in which each request goes to the backend that has the fewest waiting, as in a pool. `serve` gives
/// a request's wait in ms from the backend, the second and a random number under 100. Returns each backend's share
/// of the time out.
fn share_out(backends: usize, per_second: u64, serve: impl Fn(usize, u64, u64) -> u64) -> Vec<f64> {
    const MS: u64 = 300_000;
    let (start, mut outliers, mut seed) = (Instant::now(), Outliers::new(backends), 1);
    let (mut standings, mut samples) = (vec![Standing::In; backends], vec![Sample::default(); backends]);
    let (mut waiting, mut out) = (vec![Vec::<(u64, u64)>::new(); backends], vec![0.0; backends]);
    let mut turn = 0;
    for now in 0..MS {
        for _ in 0..per_second / 1000 + u64::from(roll(&mut seed, 1000) < per_second % 1000) {
            turn += 1;
            let trial = (0..backends).find(|&at| {
                matches!(standings[at], Standing::Trial(_)) && waiting[at].iter().all(|it| now - it.0 > 2000)
            });
            let best = (turn..turn + backends).map(|at| at % backends);
            let at =
                trial.or(best.min_by_key(|&at| (standings[at] != Standing::In, waiting[at].len()))).unwrap();
            if let Standing::Trial(cause) = standings[at] {
                standings[at] = Standing::Out(cause);
            }
            waiting[at].push((now, serve(at, now / 1000, roll(&mut seed, 100))));
        }
        for (waiting, sample) in waiting.iter_mut().zip(&mut samples) {
            let answered = waiting.extract_if(.., |&mut (sent, wait)| sent + wait <= now);
            answered.for_each(|(_, wait)| sample.add_wait(Duration::from_millis(wait)));
        }
        if now % 100 == 0 {
            let looks: Vec<_> = samples.iter_mut().map(|sample| (std::mem::take(sample), true)).collect();
            standings = outliers.judge(start + Duration::from_millis(now), &looks);
            for (out, standing) in out.iter_mut().zip(&standings) {
                *out += f64::from(*standing != Standing::In) * 100.0 / MS as f64;
            }
        }
    }
    out
}

const MIXES: [fn(u64, u64) -> u64; 5] = [
    |_, dice| if dice < 50 { 1 } else { 500 },
    |_, dice| if dice < 90 { 2 } else { 1000 + dice * 7 },
    |_, dice| if dice < 80 { 20 + dice / 8 } else { 300 },
    |_, dice| if dice < 97 { 3 } else { 25_000 },
    |second, dice| if second % 10 == 0 && dice < 60 { 1500 } else { 4 },
];

/// A backend that holds one slow request more than its peers gets none of the quick ones.
#[test]
fn equal_backends_stay_in_though_quick_requests_go_to_the_idlest() {
    for (mix, serve) in MIXES.into_iter().enumerate() {
        for (backends, per_second) in [(2, 10), (3, 50), (3, 500), (8, 200), (8, 2000)] {
            let out = share_out(backends, per_second, |_, second, dice| serve(second, dice));
            assert!(out.iter().all(|&out| out < 0.002), "mix {mix}, {per_second} a second: {out:?}");
        }
    }
}

#[test]
fn under_mixed_traffic_a_slow_backend_is_mostly_out_and_then_returns() {
    for (mix, serve) in MIXES.into_iter().enumerate() {
        for (backends, per_second) in [(3, 50), (3, 500), (8, 2000)] {
            let out = |slow_until| {
                share_out(backends, per_second, |at, second, dice| {
                    let wait = serve(second, dice);
                    if at == 0 && second < slow_until { wait * 4 + 600 } else { wait }
                })[0]
            };
            let (always, for_a_tenth) = (out(300), out(30));
            assert!(
                always > 0.95 && for_a_tenth < 0.3,
                "mix {mix}, {per_second} a second: {always}, {for_a_tenth}"
            );
        }
    }
}

/// A pool's first requests say the least of it, and one backend is often lucky in those.
#[test]
fn equal_backends_that_often_fail_stay_in_from_the_start() {
    let seed = std::cell::RefCell::new(7);
    for (percent, per_look) in [(17, 4), (30, 1), (30, 4), (50, 4)] {
        let serve = |_, _, _| (roll(&mut seed.borrow_mut(), 100) >= percent).then_some(5);
        let ejections = (0..1000).filter(|_| play(3, per_look, 30, serve).concat().contains(&false)).count();
        assert!(ejections <= 2, "{percent}%, {per_look} a look: {ejections} of 1000 starts");
    }
}

/// The standing of an ejected backend whose pause is over, given whether it and its one peer pass their probes.
fn standing_after_its_pause(is_alive: bool, is_peer_alive: bool) -> Standing {
    let start = Instant::now();
    let mut outliers = Outliers::new(2);
    outliers.0[0].eject(start, Cause::Errors);
    outliers.judge(start + LONGEST_PAUSE, &[is_alive, is_peer_alive].map(|it| (Sample::default(), it)))[0]
}

#[test]
fn only_a_backend_that_passes_its_probe_gets_a_trial() {
    assert_eq!(standing_after_its_pause(true, true), Standing::Trial(Cause::Errors));
    assert_eq!(standing_after_its_pause(false, true), Standing::Out(Cause::Errors));
}

#[test]
fn an_ejection_ends_when_no_peer_is_in() {
    assert_eq!(standing_after_its_pause(true, false), Standing::In);
}
