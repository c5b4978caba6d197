//! The real client and an edge, on a ledger of which one shard is stuck.

use larkwire::client::Keyed;
use larkwire::payment::Verdict::{Replayed, Unknown};
use larkwire::payment::{Handle, Slots};
use larkwire_edge::{Config, Edge};
use larkwire_ledger::Growth;
use tempfile::TempDir;

use crate::support::{
    Answer, Mock, PREAMBLE, Site, connect, eventually, folder, one_route, payment, request, with,
};
use crate::upgrade::format_1;

const SHARDS: [&str; 3] = ["ledger.db", "second.db", "third.db"];

async fn sharded(folder: TempDir, backend: &Mock) -> Site {
    sharded_with(folder, &one_route(&[&backend.url], "")).await
}

pub(crate) async fn sharded_with(folder: TempDir, routes: &str) -> Site {
    let location = SHARDS.map(|name| folder.path().join(name).display().to_string()).join("\n");
    let mut growth = Growth::open(&location).await.unwrap();
    growth.join(None).await.unwrap();
    growth.spread().await.unwrap();
    let settings = PREAMBLE.replace("'ledger.db'", &format!("{SHARDS:?}")) + routes;
    let edge = Edge::start(Config::parse(&settings, folder.path()).unwrap()).await.unwrap();
    Site { phone: connect(edge.local_addr(), folder.path()).await.unwrap(), edge, folder }
}

#[tokio::test]
async fn the_clients_own_keys_go_round_a_stuck_shard_and_the_apps_wait_for_it() {
    let mut backend = Mock::start();
    backend.always("paid");
    let site = sharded(folder(), &backend).await;
    let client = site.client();
    let lock = rusqlite::Connection::open(site.folder.path().join("second.db")).unwrap();
    lock.execute_batch("BEGIN IMMEDIATE").unwrap();

    // The shard stays stuck until all of these are answered, so none can have waited for it.
    let pay = async |prepared| {
        let mut request = request("POST", "/pay", &[], "10 EUR");
        request.extensions_mut().insert(Keyed);
        if prepared {
            client.prepare(&mut request).await.unwrap();
        }
        assert_eq!(Answer::read(client.send(request).await.unwrap()).await.body, "paid");
    };
    futures_util::future::join_all((0..40).map(|_| pay(false))).await;
    let stamp_query = || request("OPTIONS", "/", &[("larkwire-query", "stamp")], ());
    let open = async || Slots::from_headers(&site.ask(stamp_query()).await.headers).unwrap();
    let key_in = |slot| {
        std::iter::repeat_with(|| Handle::new(None))
            .find(|it| Slots::of(it.key().as_bytes()) == slot)
            .unwrap()
    };
    let [first, stuck, last] = [0, 512, 1023].map(|slot| key_in(slot).key().clone());
    eventually("one shard to be closed", async || {
        let open = open().await;
        open.take(&first) && !open.take(&stuck) && open.take(&last)
    })
    .await;
    futures_util::future::join_all((0..20).map(|_| pay(true))).await;
    assert_eq!(backend.requests(), 60);

    let own = with(payment(), &[("idempotency-key", stuck.to_str().unwrap())]);
    let waiting = tokio::spawn(async move { client.send(own).await });
    site.metric("larkwire_ledger_shard_up{shard=\"1\"} 0").await;
    assert!(!waiting.is_finished());
    drop(lock);
    assert_eq!((waiting.await.unwrap().unwrap().status().as_u16(), backend.requests()), (200, 61));
    site.metric("larkwire_payments_in_doubt 0").await;
}

#[tokio::test]
async fn a_format_1_ledger_that_has_grown_finds_its_keys_in_both_spellings() {
    let backend = Mock::start();
    let site = sharded(format_1(), &backend).await;
    for (key, path, verdict) in [
        ("settled-in-quotes", "/pay", Replayed),
        ("settled-with-none", "/pay", Replayed),
        ("doubted-in-quotes", "/crash", Unknown),
    ] {
        for key in [key.to_owned(), format!("\"{key}\"")] {
            let retry = request(
                "POST",
                path,
                &[("idempotency-key", &key), ("authorization", "Bearer ann")],
                "10 EUR",
            );
            assert_eq!(site.ask(retry).await.verdict, Some(verdict), "{key}");
        }
    }
    assert_eq!(backend.requests(), 0);
}
