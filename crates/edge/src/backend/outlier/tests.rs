use super::*;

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
        for (index, standing) in standings.iter_mut().enumerate() {
            let mut sample = Sample::default();
            let requests = match standing {
                Standing::In => per_look,
                Standing::Trial(_) => 1,
                Standing::Out(_) => 0,
            };
            for _ in 0..requests {
                seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
                match serve(index, look, (seed >> 33) % 100) {
                    Some(ms) => sample.add_wait(Duration::from_millis(ms)),
                    None => sample.add_error(),
                }
            }
            *standing = outliers.judge(start + Duration::from_millis(100) * look, index, sample, true);
        }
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
