//! One honest history, and a doctored copy of it for each way to break a rule.

use super::*;

/// A tile, a refused ride update, a payment that was resumed and audited, and a thief who is turned away.
struct Story {
    phones: Vec<Event>,
    backend: Vec<Event>,
}

const TILE: u64 = 0;
const REFUSED: u64 = 1;
const PAYMENT: u64 = 2;
const RESUMED: u64 = 3;
const THIEF: u64 = 4;
const AUDIT: u64 = 5;

fn fingerprint(request: u64) -> Fingerprint {
    Fingerprint::of(
        &http::Method::GET,
        &"/".parse().unwrap(),
        &http::HeaderMap::new(),
        &request.to_le_bytes(),
    )
}

fn answer(request: u64, execution: Option<&str>) -> Outcome {
    let (received, replayed) = (Some(fingerprint(request)), execution.is_some());
    Outcome::Response(Response {
        status: 200,
        right_body: true,
        cached: false,
        received,
        execution: execution.map(Into::into),
        replayed,
    })
}

fn executed(request: u64, execution: Option<&str>) -> Event {
    let key = execution.map(|_| "k".into());
    let (fingerprint, execution) = (fingerprint(request), execution.map(Into::into));
    Event::Executed(Executed { fingerprint, key, execution, keyless: None, unrepeatable: false })
}

impl Story {
    fn honest() -> Self {
        let taken = Response {
            status: 403,
            right_body: false,
            received: None,
            execution: None,
            replayed: false,
            cached: false,
        };
        let calls = [
            (TILE, 1, Purpose::First, answer(TILE, None)),
            (REFUSED, 1, Purpose::First, Outcome::NotProcessed("shed".into())),
            (PAYMENT, 1, Purpose::First, Outcome::Unknown("silent".into())),
            (RESUMED, 1, Purpose::Resume, answer(PAYMENT, Some("run"))),
            (THIEF, 2, Purpose::First, Outcome::Response(taken)),
            (AUDIT, 1, Purpose::Audit, answer(PAYMENT, Some("run"))),
        ];
        let writer = Role::Phones { head_limit_ms: 30_000, stall_limit_ms: 10_000 };
        let mut phones = vec![Event::Begin { version: VERSION, writer }];
        for (id, phone, purpose, outcome) in calls {
            let key = (id >= PAYMENT).then(|| "k".into());
            phones.push(Event::Sent(Sent {
                id,
                at_ms: id,
                phone,
                fingerprint: fingerprint(id),
                key,
                purpose,
            }));
            phones.push(Event::Ended(Ended {
                id,
                head_ms: 30_000,
                stall_ms: 10_000,
                outcome,
                drawn: None,
                seen: None,
            }));
        }
        let begin = Event::Begin { version: VERSION, writer: Role::Backend };
        Self { phones, backend: vec![begin, executed(TILE, None), executed(PAYMENT, Some("run"))] }
    }

    fn end_index(id: u64) -> usize {
        2 + 2 * id as usize
    }

    fn end(&mut self, id: u64) -> &mut Ended {
        let Event::Ended(ended) = &mut self.phones[Self::end_index(id)] else { panic!("not an end") };
        ended
    }

    fn response(&mut self, id: u64) -> &mut Response {
        let Outcome::Response(response) = &mut self.end(id).outcome else { panic!("not a response") };
        response
    }

    fn check(&self) -> Findings {
        let mut checker = Checker::default();
        checker.read("phones", text(&self.phones).as_bytes()).unwrap();
        if !self.backend.is_empty() {
            checker.read("backend", text(&self.backend).as_bytes()).unwrap();
        }
        checker.finish()
    }
}

fn text(events: &[Event]) -> String {
    events.iter().map(|event| serde_json::to_string(event).unwrap() + "\n").collect()
}

#[track_caller]
fn assert_breaks(rules: &[Rule], doctor: impl FnOnce(&mut Story)) {
    let mut story = Story::honest();
    doctor(&mut story);
    let findings = story.check();
    let mut broken: Vec<_> = findings.violations.iter().map(|violation| violation.rule).collect();
    broken.sort();
    broken.dedup();
    assert_eq!(broken, rules, "{findings}");
}

#[test]
fn an_honest_history_passes_every_rule() {
    let findings = Story::honest().check();
    assert!(findings.violations.is_empty() && findings.unchecked.is_empty(), "{findings}");
    let expected =
        Payments { sent: 1, confirmed: 1, executed: 1, executed_twice: 0, replayed_in_audit: 1, unknown: 0 };
    assert_eq!((findings.requests, findings.payments), (6, expected));
}

#[test]
fn a_request_that_never_ends_is_caught() {
    assert_breaks(&[Rule::EndsOnce], |story| drop(story.phones.remove(Story::end_index(TILE))));
}

#[test]
fn a_request_that_ends_twice_is_caught() {
    assert_breaks(&[Rule::EndsOnce], |story| story.phones.push(story.phones[Story::end_index(TILE)].clone()));
}

#[test]
fn a_missed_deadline_is_caught() {
    assert_breaks(&[Rule::EndsOnce], |story| story.end(PAYMENT).head_ms = 31_001);
    assert_breaks(&[Rule::EndsOnce], |story| story.end(TILE).stall_ms = 11_001);
}

#[test]
fn a_wrong_body_is_caught() {
    assert_breaks(&[Rule::Exact], |story| story.response(TILE).right_body = false);
}

#[test]
fn a_changed_header_list_is_caught() {
    assert_breaks(&[Rule::Exact], |story| story.response(TILE).received = Some(fingerprint(99)));
    assert_breaks(&[Rule::Exact], |story| story.response(TILE).received = None);
    assert_breaks(&[Rule::Exact], |story| story.backend[2] = executed(99, Some("run")));
}

#[test]
fn a_key_executed_twice_is_caught() {
    assert_breaks(&[Rule::AtMostOnce], |story| story.backend.push(executed(RESUMED, Some("again"))));
}

#[test]
fn responses_that_disagree_are_caught() {
    assert_breaks(&[Rule::Agreement], |story| story.response(AUDIT).status = 201);
}

#[test]
fn a_second_execution_shows_without_the_backends_history() {
    assert_breaks(&[Rule::Agreement], |story| {
        story.backend.clear();
        story.response(AUDIT).execution = Some("again".into());
    });
}

#[test]
fn a_confirmed_payment_that_never_ran_is_caught() {
    assert_breaks(&[Rule::ConfirmedRan], |story| story.backend.truncate(2));
}

#[test]
fn a_confirmed_payment_that_cannot_be_replayed_is_caught() {
    assert_breaks(&[Rule::Replayable], |story| {
        story.end(AUDIT).outcome = Outcome::Unknown("in doubt".into())
    });
}

#[test]
fn running_what_was_reported_as_not_processed_is_caught() {
    assert_breaks(&[Rule::NotProcessed], |story| story.backend.push(executed(REFUSED, None)));
    assert_breaks(&[Rule::NotProcessed], |story| {
        story.end(PAYMENT).outcome = Outcome::NotProcessed("shed".into())
    });
}

#[test]
fn a_resumed_payment_may_not_deny_its_earlier_execution() {
    assert_breaks(&[Rule::NotProcessed], |story| {
        story.end(RESUMED).outcome = Outcome::NotProcessed("shed".into())
    });
}

#[test]
fn a_stored_response_given_to_another_caller_is_caught() {
    assert_breaks(&[Rule::Private], |story| story.end(THIEF).outcome = answer(PAYMENT, Some("run")));
}

#[test]
fn rules_that_lack_their_history_are_named_as_unchecked() {
    let mut story = Story::honest();
    story.backend.clear();
    story.phones.truncate(Story::end_index(THIEF) + 1);
    assert_eq!(
        story.check().unchecked,
        [Rule::AtMostOnce, Rule::ConfirmedRan, Rule::Replayable, Rule::NotProcessed]
    );
}

#[test]
fn text_that_is_not_a_history_is_refused_with_its_line() {
    let phones = Story::honest().phones;
    let future = Event::Begin { version: VERSION + 1, writer: Role::Backend };
    for (history, complaint) in [
        (String::new(), "h is empty"),
        (text(&phones[..2]) + "{\"ended\":", "h:3 is not a history event"),
        (text(&phones[1..]), "h:1 is out of place"),
        (text(&[future]), "h:1: this build reads version 1"),
    ] {
        let error = Checker::default().read("h", history.as_bytes()).unwrap_err().to_string();
        assert!(error.starts_with(complaint), "{error}");
    }
}
