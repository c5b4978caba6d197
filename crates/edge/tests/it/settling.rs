//! With `settle_path`, the edge asks the backend about an attempt that has no result.

use std::time::Duration;

use http::{HeaderMap, Request, Response};
use larkwire::Body;
use larkwire::payment::Verdict::{
    Absent, Completed, Invalid, Replayed, Running, Taken, Unavailable, Unknown,
};
use larkwire_edge::Config;
use larkwire_ledger::operator::{Operator, Resolution};

use crate::http2;
use crate::payments::status_query;
use crate::scopes::{Issuer, SUB};
use crate::support::{
    Exchange, KEY, Mock, PAID, PREAMBLE, SECRET, Site, eventually, folder, get, one_route, payment, request,
    soon, with,
};

pub(crate) const SETTLES: &str = "settle_path = '/settle'\nrunning_wait = '1h'";
/// An edge asks once, and leaves the rest to retries and sweeps.
pub(crate) const IMPATIENT: &str = "settle_path = '/settle'\nrunning_wait = '1ms'";
pub(crate) const NOT_YET: &str = "HTTP/1.1 503 \r\ncontent-length: 0\r\n\r\n";

pub(crate) fn field(exchange: &Exchange, name: &str) -> String {
    let prefix = format!("{name}: ");
    let values =
        Vec::from_iter(exchange.lines().iter().filter_map(|it| Some(it.strip_prefix(&prefix)?.to_owned())));
    assert_eq!(values.len(), 1, "{name} in {:?}", exchange.lines());
    values[0].clone()
}

pub(crate) fn result(status: u16, attempt: &str, body: &str) -> String {
    format!(
        "HTTP/1.1 {status} \r\nlarkwire-result: {attempt}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
}

pub(crate) fn void(attempt: &str) -> String {
    format!("HTTP/1.1 204 \r\nlarkwire-void: {attempt}\r\n\r\n")
}

/// The next request, which is a forward, and its attempt.
pub(crate) async fn forward(backend: &mut Mock) -> (Exchange, String) {
    let exchange = backend.next().await;
    let attempt = field(&exchange, "larkwire-attempt");
    (exchange, attempt)
}

/// The next request, which asks about `attempt`.
pub(crate) async fn question(backend: &mut Mock, attempt: &str) -> Exchange {
    let exchange = backend.next().await;
    assert_eq!(exchange.lines()[0], "POST /settle HTTP/1.1");
    assert_eq!(field(&exchange, "larkwire-settle"), attempt);
    exchange
}

pub(crate) async fn operator(site: &Site) -> Operator {
    Operator::open(site.folder.path().join("ledger.db").to_str().unwrap()).await.unwrap()
}

/// An edge whose operator has vouched for the route's handlers.
async fn allowed(site: Site) -> Site {
    operator(&site).await.allow_voids("/").await.unwrap();
    site
}

pub(crate) async fn allowed_with_mock(rules: &str) -> (Site, Mock) {
    let (site, backend) = Site::with_mock(rules).await;
    (allowed(site).await, backend)
}

/// A claim that its edge has left, and its attempt.
async fn abandoned(site: &Site, backend: &mut Mock) -> String {
    let first = site.send(payment());
    let (_, attempt) = forward(backend).await;
    question(backend, &attempt).await.respond(NOT_YET).await;
    assert_eq!(first.await.unwrap().gist(), (409, Some(Running)));
    attempt
}

#[tokio::test]
async fn a_broken_call_that_ran_gives_its_receipt_and_replays_fetch_it() {
    let (site, mut backend) = Site::with_mock(SETTLES).await;
    let first = site.send(payment());
    let (call, attempt) = forward(&mut backend).await;
    let name = field(&call, "larkwire-payment");
    drop(call);
    let asked = question(&mut backend, &attempt).await;
    let fields =
        ["larkwire-payment", "idempotency-key", "content-length", "host"].map(|it| field(&asked, it));
    assert_eq!(fields, [&name, KEY, "0", "api.test"]);
    assert!(
        !asked.lines().iter().any(|it| it.starts_with("larkwire-user") || it.starts_with("authorization"))
    );
    asked.respond(NOT_YET).await;
    question(&mut backend, &attempt).await.respond(result(201, &attempt, "paid")).await;
    let first = first.await.unwrap();
    assert_eq!((first.gist(), &*first.body), ((201, None), "paid"));
    assert!(!first.headers.contains_key("larkwire-result"));

    let retry = site.send(payment());
    question(&mut backend, &attempt).await.respond(result(201, &attempt, "paid")).await;
    let retry = retry.await.unwrap();
    assert_eq!((retry.gist(), &*retry.body), ((201, Some(Replayed)), "paid"));

    let stranger = with(payment(), &[("authorization", "Bearer eve")]);
    assert_eq!(site.ask(stranger).await.gist(), (403, Some(Taken)));
    assert_eq!(site.ask(status_query()).await.gist(), (410, Some(Completed)));
    assert_eq!(backend.requests(), 4);
}

#[tokio::test]
async fn after_a_void_the_request_is_refused_and_a_retry_is_a_new_attempt() {
    let (site, mut backend) = allowed_with_mock(SETTLES).await;
    let mut attempts = Vec::new();
    let again = (503, Some(Unavailable));
    for (status, expected) in
        [(500, again), (409, again), (422, (422, Some(Invalid))), (404, (404, Some(Invalid)))]
    {
        let sent = site.send(payment());
        let (call, attempt) = forward(&mut backend).await;
        call.respond(format!("HTTP/1.1 {status} \r\ncontent-length: 3\r\n\r\nwhy")).await;
        for _ in 0..if status == 404 { 2 } else { 1 } {
            question(&mut backend, &attempt).await.respond(void(&attempt)).await;
        }
        let answer = sent.await.unwrap();
        assert_eq!(answer.gist(), expected);
        match status {
            404 | 422 => assert_eq!(answer.body, "why"),
            _ => assert!(
                answer.headers["retry-after"] == "0" && answer.headers["larkwire-reason"] == "backend_down"
            ),
        }
        assert!(!attempts.contains(&attempt));
        attempts.push(attempt);
    }
}

#[tokio::test]
async fn a_404_is_not_final_if_its_backend_gives_the_same_to_a_question() {
    let missing = "HTTP/1.1 404 \r\ncontent-length: 0\r\n\r\n";
    let [mut first, mut second] = [Mock::start(), Mock::start()];
    let site = allowed(Site::start(&one_route(&[&first.url, &second.url], SETTLES)).await).await;
    let sent = site.send(payment());
    let ((call, attempt), is_first) = tokio::select! {
        call = forward(&mut first) => (call, true),
        call = forward(&mut second) => (call, false),
    };
    call.respond(missing).await;
    question(if is_first { &mut first } else { &mut second }, &attempt).await.respond(missing).await;
    let asked = tokio::select! {
        asked = question(&mut first, &attempt) => asked,
        asked = question(&mut second, &attempt) => asked,
    };
    asked.respond(void(&attempt)).await;
    assert_eq!(sent.await.unwrap().gist(), (404, Some(Unavailable)));
}

#[tokio::test]
async fn an_error_that_names_its_attempt_is_final_even_if_a_settling_route_lists_it() {
    for rules in [SETTLES, "", "settle_path = '/settle'\nrefused_statuses = [503]"] {
        let (site, mut backend) = Site::with_mock(rules).await;
        let first = site.send(payment());
        let (call, attempt) = forward(&mut backend).await;
        call.respond(result(503, &attempt, "the bank is closed")).await;
        assert_eq!(first.await.unwrap().gist(), (503, None));
        assert_eq!(site.ask(payment()).await.gist(), (503, Some(Replayed)));
        assert_eq!(backend.requests(), 1);
    }
}

#[tokio::test]
async fn an_answer_that_does_not_name_the_attempt_settles_nothing() {
    let (site, mut backend) = allowed_with_mock(SETTLES).await;
    let first = site.send(payment());
    let (_, attempt) = forward(&mut backend).await;
    let failed = format!("HTTP/1.1 500 \r\nlarkwire-void: {attempt}\r\ncontent-length: 0\r\n\r\n");
    let missing = "HTTP/1.1 404 \r\ncontent-length: 0\r\n\r\n";
    for answer in [PAID, "HTTP/1.1 204 \r\n\r\n", missing, &void(&"0".repeat(32)), &failed, &void(&attempt)] {
        question(&mut backend, &attempt).await.respond(answer).await;
    }
    assert_eq!(first.await.unwrap().gist(), (503, Some(Unavailable)));
}

#[tokio::test]
async fn another_attempts_response_is_never_given_out() {
    let (site, mut backend) = Site::with_mock(SETTLES).await;
    let first = site.send(payment());
    let (call, attempt) = forward(&mut backend).await;
    let lost = result(201, &"1".repeat(32), "someone's card");
    call.respond(&lost).await;
    question(&mut backend, &attempt).await.respond(&lost).await;
    assert_eq!(first.await.unwrap().gist(), (410, Some(Completed)));
    assert_eq!(site.ask(payment()).await.gist(), (410, Some(Completed)));
    assert_eq!(backend.requests(), 2);
}

#[tokio::test]
async fn a_response_that_is_too_large_to_store_is_fetched_while_the_backend_has_it() {
    let (site, mut backend) = Site::with_mock(SETTLES).await;
    let receipt = "x".repeat(3_000_000);
    let first = site.send(payment());
    let (call, attempt) = forward(&mut backend).await;
    call.respond(result(201, &attempt, &receipt)).await;
    assert!(first.await.unwrap().body == receipt);

    let retry = site.send(payment());
    question(&mut backend, &attempt).await.respond(result(201, &attempt, &receipt)).await;
    let retry = retry.await.unwrap();
    assert!(retry.gist() == (201, Some(Replayed)) && retry.body == receipt);

    for answer in [void(&attempt), result(201, &"1".repeat(32), "someone's card")] {
        let retry = site.send(payment());
        question(&mut backend, &attempt).await.respond(answer).await;
        assert_eq!(retry.await.unwrap().gist(), (410, Some(Completed)));
    }
}

#[tokio::test]
async fn a_retry_voids_a_live_copy_which_then_waits_for_the_retrys_receipt() {
    let (site, mut backend) = allowed_with_mock(SETTLES).await;
    let other = site.sibling(&one_route(&[&backend.url], SETTLES)).await;
    let first = site.send(payment());
    let (late, voided) = forward(&mut backend).await;
    let retry = other.send(payment());
    question(&mut backend, &voided).await.respond(void(&voided)).await;
    let (call, attempt) = forward(&mut backend).await;

    late.respond("HTTP/1.1 409 \r\ncontent-length: 0\r\n\r\n").await;
    question(&mut backend, &voided).await.respond(void(&voided)).await;
    // The handler is slow to insert its row, and nothing may void it meanwhile.
    tokio::time::sleep(Duration::from_millis(800)).await;
    call.respond(result(201, &attempt, "paid")).await;
    assert_eq!(retry.await.unwrap().gist(), (201, None));
    assert_eq!(first.await.unwrap().gist(), (201, Some(Replayed)));
    assert_eq!(backend.requests(), 4);
}

#[tokio::test]
async fn a_voided_request_that_hears_of_its_successor_is_answered_as_a_retry_would_be() {
    for (login, expected) in [("Bearer ann", (201, Some(Replayed))), ("Bearer bob", (403, Some(Taken)))] {
        let (site, mut backend) = allowed_with_mock(SETTLES).await;
        let first = site.send(payment());
        let (late, voided) = forward(&mut backend).await;
        let retry = site.send(payment());
        question(&mut backend, &voided).await.respond(void(&voided)).await;
        let (call, refused) = forward(&mut backend).await;
        call.respond(NOT_YET).await;
        question(&mut backend, &refused).await.respond(void(&refused)).await;
        retry.await.unwrap();
        let successor = site.send(with(payment(), &[("authorization", login)]));
        let (call, attempt) = forward(&mut backend).await;
        call.respond(result(201, &attempt, "paid")).await;
        successor.await.unwrap();

        late.respond("HTTP/1.1 409 \r\ncontent-length: 0\r\n\r\n").await;
        question(&mut backend, &voided).await.respond(result(201, &attempt, "paid")).await;
        assert_eq!(first.await.unwrap().gist(), expected);
        site.metric("larkwire_payments_executed_total 1").await;
    }
}

#[tokio::test]
async fn with_no_settle_path_a_listed_status_frees_the_key_although_it_is_marked() {
    let (site, mut backend) = Site::with_mock("refused_statuses = [401]").await;
    for (status, verdict) in [(401, Some(Invalid)), (201, None)] {
        let sent = site.send(payment());
        let (call, attempt) = forward(&mut backend).await;
        call.respond(result(status, &attempt, "")).await;
        assert_eq!(sent.await.unwrap().gist(), (status, verdict));
    }
}

#[tokio::test]
async fn a_response_that_its_backend_keeps_is_given_although_the_ledger_stalls() {
    let (site, mut backend) = Site::with_mock(SETTLES).await;
    let first = site.send(payment());
    let (call, attempt) = forward(&mut backend).await;
    let _lock = site.lock_ledger();
    call.respond(result(201, &attempt, "paid")).await;
    assert_eq!(first.await.unwrap().gist(), (201, None));
}

#[tokio::test]
async fn a_request_whose_claim_an_operator_has_settled_gets_that_result() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.send(payment());
    let call = backend.next().await;
    // The edge seems to have given the claim up.
    site.lock_ledger().execute_batch("UPDATE unsettled SET abandoned = TRUE; COMMIT").unwrap();
    let mut operator = operator(&site).await;
    let doubt = operator.list().await.unwrap().remove(0);
    let receipt = larkwire_ledger::Response { status: 201, headers: Vec::new(), body: "paid".into() };
    operator.resolve(&doubt, Resolution::Ran(receipt)).await.unwrap();
    call.respond(PAID).await;
    assert_eq!(first.await.unwrap().gist(), (201, Some(Replayed)));
}

#[tokio::test]
async fn an_overtaken_attempts_error_is_no_result_while_its_successor_runs_or_is_in_doubt() {
    for is_in_doubt in [false, true] {
        let (site, mut backend) = Site::with_mock("backend_deduplicates = true\nrunning_wait = '1ms'").await;
        let first = site.send(payment());
        let overtaken = backend.next().await;
        // The edge seems to have given the claim up.
        site.lock_ledger().execute_batch("UPDATE unsettled SET abandoned = TRUE; COMMIT").unwrap();
        let retry = site.send(payment());
        let mut successor = Some(backend.next().await);
        if is_in_doubt {
            successor.take().unwrap().respond(NOT_YET).await;
            assert_eq!(retry.await.unwrap().verdict, Some(Unknown));
        }
        overtaken.respond("HTTP/1.1 429 \r\ncontent-length: 0\r\n\r\n").await;
        assert_eq!(first.await.unwrap().gist(), (409, Some(Running)));
        assert_eq!(operator(&site).await.list().await.unwrap().len(), 1);
    }
}

#[tokio::test]
async fn a_fetch_that_fails_is_not_final_and_one_that_works_is_decoded_for_its_caller() {
    let (site, mut backend) = Site::with_mock(IMPATIENT).await;
    let first = site.send(payment());
    let (_, attempt) = forward(&mut backend).await;
    question(&mut backend, &attempt).await.respond(result(201, &attempt, "paid")).await;
    first.await.unwrap();
    let retry = site.send(payment());
    question(&mut backend, &attempt).await.respond(NOT_YET).await;
    assert_eq!(retry.await.unwrap().gist(), (409, Some(Running)));

    let mut coded = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    std::io::Write::write_all(&mut coded, b"paid").unwrap();
    let coded = coded.finish().unwrap();
    let head = format!(
        "HTTP/1.1 201 \r\nlarkwire-result: {attempt}\r\ncontent-encoding: gzip\r\ncontent-length: {}\r\n\r\n",
        coded.len()
    );
    let retry = site.send(with(payment(), &[("accept-encoding", "identity")]));
    question(&mut backend, &attempt).await.respond([head.as_bytes(), &coded].concat()).await;
    let retry = retry.await.unwrap();
    assert_eq!((retry.gist(), &*retry.body), ((201, Some(Replayed)), "paid"));
}

#[tokio::test]
async fn a_fetched_response_needs_no_room_in_the_spool() {
    let mut backend = Mock::start();
    let site = Site::start(&format!("spool_budget = '4MiB'\n{}", one_route(&[&backend.url], SETTLES))).await;
    let receipt = "x".repeat(6_000_000);
    for name in ["larkwire-attempt", "larkwire-settle"] {
        let sent = site.send(payment());
        let call = backend.next().await;
        let attempt = field(&call, name);
        soon("its end", call.respond(result(201, &attempt, &receipt))).await;
        assert!(soon("the receipt", sent).await.unwrap().body == receipt);
    }
}

#[tokio::test]
async fn where_the_backend_decides_whether_a_key_has_run_the_ledger_does_not_say_absent() {
    for (rules, verdict) in [("", Absent), ("backend_deduplicates = true", Unknown)] {
        let (site, _backend) = Site::with_mock(&format!("{SETTLES}\n{rules}")).await;
        assert_eq!(site.ask(status_query()).await.verdict, Some(verdict));
    }
}

#[tokio::test]
async fn a_payment_for_a_host_with_no_name_is_refused() {
    let (site, backend) = Site::with_mock(IMPATIENT).await;
    let text =
        format!("POST /pay HTTP/1.1\r\nhost: .\r\nidempotency-key: {KEY}\r\nconnection: close\r\n\r\n");
    assert!(site.send_http1(&text).await.unwrap().contains("bad_host"));
    assert_eq!(backend.requests(), 0);
}

#[tokio::test]
async fn a_call_that_ends_after_a_retry_has_stored_its_result_still_gives_its_receipt() {
    let (site, mut backend) = allowed_with_mock(SETTLES).await;
    let first = site.send(payment());
    let (slow, attempt) = forward(&mut backend).await;
    let retry = site.send(payment());
    for _ in ["asked", "fetched"] {
        question(&mut backend, &attempt).await.respond(result(201, &attempt, "paid")).await;
    }
    assert_eq!(retry.await.unwrap().gist(), (201, Some(Replayed)));
    slow.respond(result(201, &attempt, "paid")).await;
    assert_eq!(first.await.unwrap().gist(), (201, None));
}

#[tokio::test]
async fn a_sweep_settles_an_abandoned_claim_and_a_status_query_never_asks() {
    let (site, mut backend) = allowed_with_mock(IMPATIENT).await;
    let attempt = abandoned(&site, &mut backend).await;
    let swept = question(&mut backend, &attempt).await;
    assert_eq!(site.ask(status_query()).await.gist(), (409, Some(Running)));
    assert_eq!(backend.requests(), 3);
    swept.respond(void(&attempt)).await;
    eventually("an empty list", async || operator(&site).await.list().await.unwrap().is_empty()).await;
    site.metric("larkwire_settle_questions_total{answer=\"void\"} 1").await;
}

#[tokio::test]
async fn a_claim_from_before_the_setting_is_never_asked_about() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.send(payment());
    drop(backend.next().await);
    assert_eq!(first.await.unwrap().verdict, Some(Unknown));
    let later = site.sibling(&one_route(&[&backend.url], SETTLES)).await;
    assert_eq!(later.ask(payment()).await.gist(), (502, Some(Unknown)));
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_claim_that_was_made_under_the_setting_is_never_taken_over() {
    let (site, mut backend) = Site::with_mock(&format!("{IMPATIENT}\nbackend_deduplicates = true")).await;
    abandoned(&site, &mut backend).await;
    let mut elsewhere = Mock::start();
    elsewhere.always("ran again");
    let plain = site.sibling(&one_route(&[&elsewhere.url], "backend_deduplicates = true")).await;
    eventually("the doubt", async || plain.ask(payment()).await.gist() == (502, Some(Unknown))).await;
    assert_eq!(elsewhere.requests(), 0);
}

#[tokio::test]
async fn a_success_that_names_no_attempt_bars_voids_at_every_edge_until_an_operator_allows_them() {
    let (site, mut backend) = Site::with_mock(SETTLES).await;
    let unnamed = site.send(with(payment(), &[("idempotency-key", "a-key-of-a-careless-handler")]));
    backend.next().await.respond(PAID).await;
    assert_eq!(unnamed.await.unwrap().gist(), (201, None));
    site.metric("larkwire_voids_barred{route=\"/\"} 1").await;

    let other = site.sibling(&one_route(&[&backend.url], SETTLES)).await;
    let sent = other.send(payment());
    let (_, attempt) = forward(&mut backend).await;
    question(&mut backend, &attempt).await.respond(void(&attempt)).await;
    let again = question(&mut backend, &attempt).await;
    other.metric("larkwire_settle_questions_total{answer=\"barred_void\"} 1").await;

    let mut operator = operator(&site).await;
    assert_eq!(operator.barred_routes().await, Ok(1));
    assert_eq!(operator.allow_voids("/tips/").await, Ok(false));
    assert_eq!(operator.allow_voids("/").await, Ok(true));
    again.respond(void(&attempt)).await;
    assert_eq!(sent.await.unwrap().gist(), (503, Some(Unavailable)));

    // The first edge may not have heard of the lifting yet.
    let unnamed = site.send(payment());
    backend.next().await.respond(PAID).await;
    unnamed.await.unwrap();
    eventually("a new bar", async || operator.barred_routes().await == Ok(1)).await;
}

#[tokio::test]
async fn a_success_that_names_no_attempt_and_breaks_off_is_not_voided() {
    let (site, mut backend) = Site::with_mock(IMPATIENT).await;
    let sent = site.send(payment());
    let (mut call, attempt) = forward(&mut backend).await;
    call.body().await;
    call.write("HTTP/1.1 201 \r\ncontent-length: 4\r\n\r\npa").await;
    drop(call);
    question(&mut backend, &attempt).await.respond(void(&attempt)).await;
    assert_eq!(sent.await.unwrap().gist(), (409, Some(Running)));
}

#[tokio::test]
async fn a_question_names_the_user_only_on_a_per_user_host_and_a_fetch_goes_only_to_that_user() {
    for (folder, named) in
        [(crate::users::per_user().await, Some("ann%0D%0Aa:%20%C3%A9%25")), (folder(), None)]
    {
        let (issuer, mut backend) = (Issuer::new(), Mock::start());
        let site = Site::start_in(folder, &issuer.route(&backend, &format!("{SETTLES}\n{SUB}"))).await;
        let pay = |user| with(issuer.payment_with(&[("sub", user)]), &[SECRET]);
        let first = site.send(pay("ann\r\na: é%"));
        let (_, attempt) = forward(&mut backend).await;
        let asked = question(&mut backend, &attempt).await;
        let lines = asked.lines();
        assert_eq!(lines.iter().find_map(|line| line.strip_prefix("larkwire-user: ")), named);
        asked.respond(result(201, &attempt, "paid")).await;
        first.await.unwrap();

        let retry = site.send(pay("ann\r\na: é%"));
        let fetch = question(&mut backend, &attempt).await;
        assert_eq!(fetch.lines(), lines);
        fetch.respond(result(201, &attempt, "paid")).await;
        assert_eq!(retry.await.unwrap().gist(), (201, Some(Replayed)));
        if named.is_none() {
            assert_eq!(site.ask(pay("bob")).await.gist(), (410, Some(Completed)));
        }
        assert_eq!(backend.requests(), 3);
    }
}

#[tokio::test]
async fn an_answer_that_leaves_a_large_body_unread_is_asked_about() {
    let (site, mut backend) = http2::Backend::with_site(&format!("{SETTLES}\nbody_timeout = '1s'")).await;
    let sent = site.send(payment().map(|_| Body::from(vec![b'x'; 2_000_000])));
    let mut unread = Vec::new();
    for name in ["larkwire-attempt", "larkwire-settle"] {
        let (request, mut respond) = backend.next().await;
        let head = Response::builder().status(201).header("larkwire-result", &request.headers()[name]);
        respond.send_response(head.body(()).unwrap(), true).unwrap();
        unread.push((request, respond));
    }
    assert_eq!(sent.await.unwrap().gist(), (201, None));
}

#[tokio::test]
async fn a_result_with_neither_a_length_nor_chunks_is_settled_although_it_is_not_given_out() {
    let (site, mut backend) = Site::with_mock(IMPATIENT).await;
    let sent = site.send(payment());
    let (call, attempt) = forward(&mut backend).await;
    let unframed = format!("HTTP/1.1 201 \r\nlarkwire-result: {attempt}\r\n\r\npaid");
    let answer = async |mut exchange: Exchange| {
        exchange.body().await;
        exchange.write(&unframed).await;
    };
    answer(call).await;
    answer(question(&mut backend, &attempt).await).await;
    assert_eq!(sent.await.unwrap().gist(), (409, Some(Running)));
    let retry = site.send(payment());
    answer(question(&mut backend, &attempt).await).await;
    assert_eq!(retry.await.unwrap().gist(), (410, Some(Completed)));
}

#[tokio::test]
async fn a_call_at_a_backend_that_has_stopped_answering_is_settled_through_another() {
    tokio::join!(stall_a_call(true), stall_a_call(false));
}

async fn stall_a_call(has_run: bool) {
    let mut backends = [Mock::start(), Mock::start()];
    let site = allowed(Site::start(&one_route(&[&backends[0].url, &backends[1].url], SETTLES)).await).await;
    backends.iter().for_each(|backend| backend.set_healthy(false));
    let sent = site.send(payment());
    let [first, second] = &mut backends;
    let ((_held, attempt), alive) = tokio::select! {
        call = forward(first) => (call, second),
        call = forward(second) => (call, first),
    };
    alive.set_healthy(true);
    let asked = question(alive, &attempt).await;
    if has_run {
        asked.respond(result(201, &attempt, "paid")).await;
    } else {
        asked.respond(void(&attempt)).await;
        let (call, second) = forward(alive).await;
        assert_ne!(second, attempt);
        assert_eq!(call.respond(result(201, &second, "paid")).await, b"10 EUR");
    }
    assert_eq!(sent.await.unwrap().gist(), (201, None));
}

#[tokio::test]
async fn under_backend_deduplicates_a_broken_call_goes_to_another_backend_at_once() {
    let refused = "HTTP/1.1 401 \r\ncontent-length: 0\r\n\r\n";
    let marked = result(409, "ATTEMPT", "the key is locked");
    let doubt = (502, Some(Unknown));
    for (answer, expected) in [(PAID, (201, None)), (refused, doubt), (&marked, doubt)] {
        let mut backends = [Mock::start(), Mock::start()];
        let rules = "backend_deduplicates = true\nrefused_statuses = [401]";
        let site = Site::start(&one_route(&[&backends[0].url, &backends[1].url], rules)).await;
        let sent = site.send(payment());
        let [first, second] = &mut backends;
        let ((_, attempt), other) = tokio::select! {
            call = forward(first) => (call, second),
            call = forward(second) => (call, first),
        };
        let (repeat, same) = forward(other).await;
        assert_eq!(same, attempt);
        assert_eq!(repeat.respond(answer.replace("ATTEMPT", &attempt)).await, b"10 EUR");
        assert_eq!(sent.await.unwrap().gist(), expected);
        // The first copy may have run, so the refusal of the second frees nothing.
        assert_eq!(operator(&site).await.list().await.unwrap().len(), usize::from(answer != PAID));
    }
}

#[tokio::test]
async fn no_client_names_an_attempt_or_reaches_the_settle_path() {
    let (site, mut backend) = Site::with_mock(SETTLES).await;
    let names =
        ["larkwire-attempt", "larkwire-payment", "larkwire-settle", "larkwire_settle", "larkwire-user"];
    let sent = site.send(with(payment(), &names.map(|name| (name, "forged"))));
    let (call, attempt) = forward(&mut backend).await;
    assert!(!call.lines().concat().contains("forged"));
    call.respond(result(201, &attempt, "")).await;
    sent.await.unwrap();

    let spellings =
        ["/settle", "/settle/", "/SETTLE?a=1", "//settle", "/%73ettle", "/settle;a", "/settle.json"];
    for path in spellings.into_iter().chain(["/settle/x", "/index.php/settle", "https://other.test/settle"]) {
        assert_eq!(site.ask(request("POST", path, &[], "")).await.gist(), (404, Some(Invalid)), "{path}");
    }
    assert_eq!(backend.requests(), 1);
    let sent = site.send(get("/settlements"));
    backend.next().await.respond(result(200, &attempt, "")).await;
    assert!(!sent.await.unwrap().headers.contains_key("larkwire-result"));
}

#[test]
fn a_set_up_that_could_void_a_payment_that_ran_is_refused() {
    let folder = folder();
    let check = |route: &str| {
        let pools = "[pool.main]\nbackends = ['http://a:1']\n[pool.new]\nbackends = ['http://b:1']\n";
        let text = format!("{PREAMBLE}{pools}[[route]]\npool = 'main'\n{route}");
        Config::parse(&text, folder.path()).map(drop).map_err(|error| error.to_string())
    };
    let canary = |more| check(&format!("{SETTLES}\ncanary = [{{ pool = 'new', percent = 5{more} }}]"));
    assert_eq!(canary(", shares_keys = true"), Ok(()));
    for unshared in ["", ", shares_keys = false"] {
        assert!(canary(unshared).unwrap_err().contains("shares_keys = true"));
    }
    for path in ["/", "settle", "/settle?a=1", "http://a/settle"] {
        assert!(check(&format!("settle_path = '{path}'")).unwrap_err().contains("plain path"));
    }
    assert!(check("path = '/pay/cards'\nsettle_path = '/pay'").unwrap_err().contains("no request"));
    assert_eq!(check("path = '/pay'\nsettle_path = '/pay/settle/'"), Ok(()));
    assert!(check("settle_is_grpc = true").unwrap_err().contains("needs a `settle_path`"));
}

mod grpc {
    use super::*;

    const MESSAGE: &str = "\0\0\0\0\x04paid";

    fn call() -> Request<Body> {
        with(payment(), &[("content-type", "application/grpc"), ("te", "trailers"), SECRET])
    }

    fn map(fields: &[(&'static str, &str)]) -> HeaderMap {
        fields.iter().map(|&(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect()
    }

    /// Answers the next request with a message and the `trailers` for its attempt, and gives its head.
    async fn answer(
        backend: &mut http2::Backend,
        code: &str,
        mark: Option<(&'static str, Option<&str>)>,
    ) -> HeaderMap {
        let (request, mut respond) = backend.next().await;
        let fields = request.headers().clone();
        let attempt =
            fields.get("larkwire-attempt").or(fields.get("larkwire-settle")).unwrap().to_str().unwrap();
        let mut trailers = map(&[("grpc-status", code)]);
        trailers.extend(map(mark.map(|(name, other)| (name, other.unwrap_or(attempt))).as_slice()));
        let head = Response::builder().header("content-type", "application/grpc").body(()).unwrap();
        let mut body = respond.send_response(head, false).unwrap();
        body.send_data(MESSAGE.into(), false).unwrap();
        body.send_trailers(trailers).unwrap();
        fields
    }

    async fn start() -> (Site, http2::Backend) {
        http2::Backend::with_site("settle_path = '/pay.Payments/Settle'\nsettle_is_grpc = true").await
    }

    #[tokio::test]
    async fn a_trailer_names_the_result_of_a_call_and_of_a_question() {
        for code in ["0", "14"] {
            let (site, mut backend) = start().await;
            let first = site.send(call());
            answer(&mut backend, "13", None).await;
            let asked = answer(&mut backend, code, Some(("larkwire-result", None))).await;
            assert!(asked["content-type"] == "application/grpc" && asked["te"] == "trailers");
            let first = first.await.unwrap();
            assert_eq!((&*first.body, first.trailers), (MESSAGE, Some(map(&[("grpc-status", code)]))));

            let next = with(call(), &[("idempotency-key", "the-key-of-the-next-ride")]);
            let next = site.send(next);
            answer(&mut backend, code, Some(("larkwire-result", None))).await;
            assert_eq!(next.await.unwrap().trailers, Some(map(&[("grpc-status", code)])));
            assert_eq!(operator(&site).await.barred_routes().await, Ok(0));
        }
    }

    /// Answers with a head that names the attempt, and then with `code`.
    async fn answer_after_a_marked_head(backend: &mut http2::Backend, code: &str) {
        let (request, mut respond) = backend.next().await;
        let fields = request.headers();
        let attempt = fields.get("larkwire-attempt").or(fields.get("larkwire-settle")).unwrap();
        let head =
            Response::builder().header("content-type", "application/grpc").header("larkwire-result", attempt);
        let mut body = respond.send_response(head.body(()).unwrap(), false).unwrap();
        body.send_trailers(map(&[("grpc-status", code)])).unwrap();
    }

    #[tokio::test]
    async fn a_mark_in_the_head_does_not_vouch_for_a_status_that_a_library_may_write() {
        for saved in ["0", "9"] {
            let (site, mut backend) = start().await;
            let sent = site.send(call());
            for code in ["4", "14", saved] {
                answer_after_a_marked_head(&mut backend, code).await;
            }
            assert_eq!(sent.await.unwrap().trailers, Some(map(&[("grpc-status", saved)])));
        }
        let (site, mut backend) = http2::Backend::with_site("").await;
        let sent = site.send(call());
        answer_after_a_marked_head(&mut backend, "4").await;
        assert_eq!(sent.await.unwrap().gist(), (502, Some(Unknown)));
    }

    #[tokio::test]
    async fn a_fetched_response_comes_in_the_callers_form_of_grpc() {
        let (site, mut backend) = start().await;
        let web = || with(call(), &[("content-type", "application/grpc-web-text")]);
        let first = site.send(web());
        answer(&mut backend, "13", None).await;
        answer(&mut backend, "0", Some(("larkwire-result", None))).await;
        let first = first.await.unwrap();
        let retry = site.send(web());
        answer(&mut backend, "0", Some(("larkwire-result", None))).await;
        for answer in [first, retry.await.unwrap()] {
            assert_eq!(answer.headers["content-type"], "application/grpc-web-text");
            assert_eq!((&*answer.body, answer.trailers), ("AAAAAARwYWlkgAAAABBncnBjLXN0YXR1czogMA0K", None));
        }
    }

    #[tokio::test]
    async fn unauthenticated_frees_a_key_only_if_the_route_lists_it() {
        for (listed, first, later) in
            [("401", None, Replayed), ("401, 'UNAUTHENTICATED'", Some(Invalid), Absent)]
        {
            let (site, mut backend) =
                http2::Backend::with_site(&format!("refused_statuses = [{listed}]")).await;
            let sent = site.send(call());
            let (_request, mut respond) = backend.next().await;
            let head =
                Response::builder().header("content-type", "application/grpc").header("grpc-status", "16");
            respond.send_response(head.body(()).unwrap(), true).unwrap();
            assert_eq!(sent.await.unwrap().gist(), (200, first));
            let status = site.ask(with(status_query(), &[SECRET])).await;
            assert_eq!(status.verdict, Some(later));
        }
    }

    #[tokio::test]
    async fn a_page_with_no_grpc_status_is_no_result_of_a_call() {
        for (rules, expected) in [("", (502, Some(Unknown))), ("backend_is_direct = true", (201, None))] {
            let (site, mut backend) = Site::with_mock(rules).await;
            let sent = site.send(with(payment(), &[("content-type", "application/grpc-web")]));
            backend.next().await.respond(PAID).await;
            assert_eq!(sent.await.unwrap().gist(), expected);
        }
    }

    #[tokio::test]
    async fn a_refusal_that_comes_long_after_its_head_reaches_its_caller() {
        let (site, mut backend) = start().await;
        let site = allowed(site).await;
        let sent = site.send(call());
        let (_request, mut respond) = backend.next().await;
        let head = Response::builder().header("content-type", "application/grpc").body(()).unwrap();
        let mut body = respond.send_response(head, false).unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        body.send_trailers(map(&[("grpc-status", "3")])).unwrap();
        answer(&mut backend, "0", Some(("larkwire-void", None))).await;
        let answer = sent.await.unwrap();
        assert_eq!((answer.verdict, answer.trailers), (Some(Invalid), Some(map(&[("grpc-status", "3")]))));
    }

    #[tokio::test]
    async fn a_voided_call_gets_the_status_that_found_fault_with_it() {
        let (site, mut backend) = start().await;
        let site = allowed(site).await;
        for (code, expected) in
            [("16", (200, Some(Invalid))), ("10", (503, Some(Unavailable))), ("14", (503, Some(Unavailable)))]
        {
            let sent = site.send(call());
            answer(&mut backend, code, None).await;
            answer(&mut backend, "0", Some(("larkwire-void", None))).await;
            assert_eq!(sent.await.unwrap().gist(), expected);
        }
    }

    #[tokio::test]
    async fn messages_before_another_attempts_trailer_are_not_given_out() {
        let (site, mut backend) = start().await;
        let sent = site.send(call());
        answer(&mut backend, "6", None).await;
        answer(&mut backend, "0", Some(("larkwire-result", Some(&"1".repeat(32))))).await;
        assert_eq!(sent.await.unwrap().gist(), (410, Some(Completed)));
    }

    #[tokio::test]
    async fn a_success_with_no_such_trailer_bars_voids() {
        let (site, mut backend) = start().await;
        let sent = site.send(call());
        answer(&mut backend, "0", None).await;
        assert_eq!(sent.await.unwrap().gist(), (200, None));
        assert_eq!(operator(&site).await.barred_routes().await, Ok(1));
    }

    #[tokio::test]
    async fn grpc_webs_last_frame_names_a_result_too() {
        let (site, mut backend) = Site::with_mock(SETTLES).await;
        let sent = site.send(payment());
        let (call, attempt) = forward(&mut backend).await;
        let trailers = format!("grpc-status: 14\r\nlarkwire-result: {attempt}\r\n");
        let body = [&[0x80, 0, 0, 0, trailers.len() as u8], trailers.as_bytes()].concat();
        let head = format!(
            "HTTP/1.1 200 \r\ncontent-type: application/grpc-web\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        sent.abort();
        call.respond([head.as_bytes(), &body].concat()).await;
        site.metric("larkwire_payments_executed_total 1").await;
        assert_eq!(backend.requests(), 1);
    }

    #[tokio::test]
    async fn with_no_settle_path_internal_is_a_doubt_unless_it_names_its_attempt() {
        for (mark, expected) in [(None, (502, Some(Unknown))), (Some(("larkwire-result", None)), (200, None))]
        {
            let (site, mut backend) = http2::Backend::with_site("").await;
            let sent = site.send(call());
            answer(&mut backend, "13", mark).await;
            assert_eq!(sent.await.unwrap().gist(), expected);
        }
    }
}
