//! Which requests the client and the edge take for payments, and what the others are spared.

use http::{Request, Response};
use larkwire::client::{Attempts, Keyed, REPLAY_LIMIT, Status};
use larkwire::payment::Handle;
use larkwire::{Body, Client, Error, Outcome};
use tokio::task::JoinHandle;

use crate::support::{Answer, Site, channel, config, next_data, one_route, request, with};

fn post(path: &str) -> Request<Body> {
    request("POST", path, &[], "10 EUR")
}

fn send(client: &Client, request: Request<Body>) -> JoinHandle<Result<Response<Body>, Error>> {
    let client = client.clone();
    tokio::spawn(async move { client.send(request).await })
}

fn key_in(lines: Vec<String>) -> Option<String> {
    lines.iter().find_map(|line| Some(line.strip_prefix("idempotency-key: ")?.to_owned()))
}

#[tokio::test]
async fn an_ordinary_post_of_any_size_passes_while_the_ledger_is_down() {
    let (site, mut backend) = Site::with_mock("").await;
    let lock = rusqlite::Connection::open(site.folder.path().join("ledger.db")).unwrap();
    lock.execute_batch("BEGIN IMMEDIATE").unwrap();
    for size in [0, 20, 300_000] {
        let response = send(&site.client(), post("/graphql").map(|_| vec![b'q'; size].into()));
        let exchange = backend.next().await;
        assert_eq!(key_in(exchange.lines()), None);
        assert_eq!(exchange.ok("data").await.len(), size);
        assert_eq!(Answer::read(response.await.unwrap().unwrap()).await.body, "data");
    }
}

#[tokio::test]
async fn a_post_whose_backend_crashes_is_not_repeated_and_leaves_nothing_in_doubt() {
    let (site, mut backend) = Site::with_mock("").await;
    let response = send(&site.client(), post("/graphql"));
    drop(backend.next().await);
    let error = response.await.unwrap().unwrap_err();
    assert_eq!((error.outcome(), error.handle(), backend.requests()), (Outcome::OutcomeUnknown, None, 1));
    site.metric("larkwire_payments_left_in_doubt_total 0").await;
}

#[tokio::test]
async fn the_answer_to_an_ordinary_post_streams_on_a_route_for_streams() {
    let (site, mut backend) = Site::with_mock("streaming = true").await;
    let response = send(&site.client(), post("/search"));
    let mut exchange = backend.next().await;
    exchange.write("HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\n\r\n3\r\n{}\n\r\n").await;
    assert_eq!(next_data(response.await.unwrap().unwrap().body_mut()).await, "{}\n");
}

#[tokio::test]
async fn no_route_makes_a_payment_so_an_apps_own_retries_all_meet_no_key() {
    let (site, backend) = Site::with_mock("").await;
    // This client has connected before the route requires a key.
    let early = site.client();
    early.connect().await.unwrap();
    let routes = one_route(&[&backend.url], "")
        + "[[route]]\npath = '/rides'\nrequire_key = true\nrefused_statuses = []";
    site.edge.reload(&config(site.folder.path(), &routes)).unwrap();
    for client in [early, site.client()] {
        let (_still_open, stream) = channel();
        for (request, reason) in [
            (post("/rides/7/pay"), "no_key"),
            (post("/rides/7/pay"), "no_key"),
            (post("/rides/7/pay").map(|_| stream), "no_key"),
            (post("/rides/7/pay").map(|_| vec![0; REPLAY_LIMIT + 1].into()), "no_key"),
            (post("/a/../rides"), "bad_path"),
        ] {
            let response = client.send(request).await.unwrap();
            assert_eq!(response.extensions().get(), Some(&Attempts(1)));
            assert_eq!(response.extensions().get::<Handle>(), None);
            let answer = Answer::read(response).await;
            assert!(answer.status == 400 && answer.body.starts_with(reason), "{answer:?}");
        }
    }
    assert_eq!(backend.requests(), 0);
}

#[tokio::test]
async fn a_post_marked_as_a_payment_is_keyed_on_any_route() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    let (client, mut payment) = (site.client(), post("/pay"));
    payment.extensions_mut().insert(Keyed);
    let handle = client.send(payment).await.unwrap().extensions_mut().remove::<Handle>().unwrap();
    assert_eq!(Answer::read(client.resume(&handle, post("/pay")).await.unwrap()).await.body, "paid");
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_handle_outlives_an_expired_token_and_no_refusal_of_it_reads_as_not_charged() {
    let (site, mut backend) = Site::with_mock("refused_statuses = [401]").await;
    let (client, mut payment) = (site.client(), with(post("/pay"), &[("authorization", "Bearer old")]));
    let handle = client.prepare(&mut payment).await.unwrap();
    let expired = "HTTP/1.1 401 \r\ncontent-length: 0\r\n\r\n";
    let (first, _) =
        tokio::join!(client.send(payment), async { backend.next().await.respond(expired).await });
    assert_eq!(first.unwrap().status(), 401);
    let (second, _) = tokio::join!(client.resume(&handle, post("/pay")), async {
        backend.next().await.respond(expired).await
    });
    assert_eq!(second.unwrap_err().status().unwrap(), 401);

    backend.always("paid");
    let fresh = with(post("/pay"), &[("authorization", "Bearer fresh")]);
    assert_eq!(client.resume(&handle, fresh).await.unwrap().status(), 200);

    let error = client.resume(&handle, post("/pay").map(|_| "11 EUR")).await.unwrap_err();
    assert_eq!((error.outcome(), error.handle()), (Outcome::OutcomeUnknown, Some(&handle)));
    assert_eq!(error.status().unwrap(), 422);
    assert!(matches!(client.status(&handle, post("/pay")).await, Ok(Status::Answered(_))));
    assert_eq!(backend.requests(), 3);
}

#[tokio::test]
async fn a_stored_handle_never_ends_as_not_processed() {
    let (site, _backend) = Site::with_mock("").await;
    let client = site.client();
    for (is_stored, outcome) in [(false, Outcome::NotProcessed), (true, Outcome::OutcomeUnknown)] {
        let mut payment = post("/pay");
        let handle = client.prepare(&mut payment).await.unwrap();
        if is_stored {
            drop(String::from(handle));
        }
        let too_long = with(payment, &[("x-note", &"a".repeat(70_000))]);
        assert_eq!(client.send(too_long).await.unwrap_err().outcome(), outcome);
    }
}
