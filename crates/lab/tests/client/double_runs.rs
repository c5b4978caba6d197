//! The history checker against servers that run a call twice in each of the ways that no key's count would show.

use std::sync::Arc;

use http::{Request, Response};
use larkwire::Body;
use larkwire::payment::{KEY, SLOTS, Slots, Verdict};
use larkwire_lab::backend::{EXECUTION, RECEIVED};
use larkwire_lab::fleet::{self, Handling};
use larkwire_lab::history::{
    Event, Executed, Fingerprinter, Purpose, Role, Rule, SAFE_TO_RUN_LATE, Writer, check_files,
};
use larkwire_lab::workload::{self, Class};

use crate::payments::verdict;
use crate::world::{Visit, World};

/// What the edge does with one attempt.
#[derive(Clone, Copy)]
struct Step {
    /// How often each of two backends runs it.
    runs: [usize; 2],
    /// Whether the edge then says that the key's shard is down and that nothing ran.
    steers: bool,
}

const HONEST: Step = Step { runs: [1, 0], steers: false };
const REFUSED: Step = Step { runs: [0, 0], steers: true };
const RUN_AND_REFUSED: Step = Step { runs: [1, 0], steers: true };
const HEDGED: Step = Step { runs: [1, 1], steers: false };
/// Early data reaches the server once from the client, and again from whoever copied it.
const REPLAYED: Step = Step { runs: [2, 0], steers: false };

/// The rules that `calls` equal calls break, whose attempts meet `steps` in turn and then the last again.
async fn broken(
    method: &str,
    handling: Handling<'_>,
    header: Option<(&'static str, &'static str)>,
    calls: usize,
    steps: &[Step],
) -> Vec<Rule> {
    let folder = tempfile::tempdir().unwrap();
    let paths = ["phones", "backend-0", "backend-1"].map(|name| folder.path().join(name));
    let backends = Arc::new([1, 2].map(|index| Writer::create(&paths[index], Role::Backend).unwrap()));
    let steps = steps.to_vec();
    let world = World::new(1, move |visit: Visit, request| {
        serve(request, steps[visit.earlier.min(steps.len() - 1)], backends.clone())
    });
    let history = Some(Arc::new(Writer::create(&paths[0], fleet::history_role(Default::default())).unwrap()));
    let phone = fleet::Phone {
        number: 0,
        client: world.phone().client,
        authority: "api.test".parse().unwrap(),
        history,
    };
    let request = workload::Request {
        phone: 0,
        at: Default::default(),
        method: method.parse().unwrap(),
        path: "/pay".into(),
        headers: header.map(|(name, value)| (name.into(), value.into())).into_iter().collect(),
        request_bytes: 20,
        response_bytes: 4,
        class: Class::Other,
        ..Default::default()
    };
    for _ in 0..calls {
        let finished = phone.call(&request, handling).await;
        if let (Some(handle), false) = (&finished.handle, finished.is_confirmed()) {
            phone.call(&request, Handling::Again(handle, Purpose::Resume)).await;
        }
    }
    let mut rules: Vec<_> =
        check_files(&paths).unwrap().violations.iter().map(|violation| violation.rule).collect();
    rules.sort();
    rules.dedup();
    rules
}

async fn serve(request: Request<Body>, step: Step, backends: Arc<[Writer; 2]>) -> Response<Body> {
    let (head, body) = request.into_parts();
    let mut fingerprinter = Fingerprinter::new(&head.method, &head.uri, &head.headers);
    fingerprinter.body(&body.bytes(100).await.unwrap());
    let mut response = Response::new("/pay".into());
    for backend in
        backends.iter().zip(step.runs).flat_map(|(backend, runs)| std::iter::repeat_n(backend, runs))
    {
        let executed = Executed::new(&head, &fingerprinter);
        response.headers_mut().insert(RECEIVED, executed.fingerprint.to_string().parse().unwrap());
        response
            .headers_mut()
            .extend(executed.execution.iter().map(|name| (EXECUTION, name.parse().unwrap())));
        backend.record(&Event::Executed(executed));
    }
    if step.steers {
        let down = Slots::of(head.headers[KEY].as_bytes());
        response = verdict(Verdict::Unavailable);
        response.headers_mut().insert(SLOTS, Slots::matching(|slot| slot != down).into());
    }
    response
}

#[tokio::test(start_paused = true)]
async fn a_payment_that_ran_before_it_was_steered_is_caught() {
    let pay = async |calls, steps| broken("POST", Handling::Keyed, None, calls, steps).await;
    assert_eq!(pay(3, &[REFUSED, HONEST]).await, []);
    assert_eq!(pay(1, &[RUN_AND_REFUSED, HONEST]).await, [Rule::AtMostOnce]);
    assert_eq!(pay(3, &[RUN_AND_REFUSED, HONEST]).await, [Rule::AtMostOnce]);
    assert_eq!(pay(1, &[RUN_AND_REFUSED, REFUSED]).await, [Rule::NotProcessed]);
}

#[tokio::test(start_paused = true)]
async fn a_hedge_or_a_replay_of_early_data_is_caught_unless_the_method_allows_it() {
    for twice in [HEDGED, REPLAYED] {
        for (handling, key) in [
            (Handling::None, None),
            (Handling::Keyed, None),
            (Handling::None, Some(("idempotency-key", "the-key-of-the-app"))),
        ] {
            assert_eq!(broken("POST", handling, key, 1, &[HONEST]).await, []);
            assert_eq!(
                broken("POST", handling, key, 1, &[twice]).await,
                [Rule::AtMostOnce],
                "{handling:?} {key:?}"
            );
        }
        assert_eq!(broken("PATCH", Handling::None, None, 3, &[HONEST]).await, []);
        assert_eq!(broken("PATCH", Handling::None, None, 3, &[twice, HONEST]).await, [Rule::AtMostOnce]);
        assert_eq!(broken("GET", Handling::None, None, 1, &[twice]).await, []);
        for method in ["PUT", "DELETE"] {
            assert_eq!(broken(method, Handling::None, None, 1, &[twice]).await, [Rule::AtMostOnce]);
            let mark = Some((SAFE_TO_RUN_LATE, "?1"));
            assert_eq!(broken(method, Handling::None, mark, 1, &[twice]).await, []);
        }
    }
}
