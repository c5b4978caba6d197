//! The real client and an edge, on a ledger of which one shard is stuck.

use larkwire::client::Keyed;
use larkwire::payment::{Handle, Reading, Slots};
use larkwire_edge::{Config, Edge};
use larkwire_h3::quic::put_varint;
use larkwire_ledger::simulation::Simulated;

use crate::support::{
    Answer, Mock, PREAMBLE, Site, connect, eventually, folder, one_route, payment, request, with,
};

pub(crate) async fn on(ledger: &Simulated, backend: &Mock, settings: &str) -> Site {
    larkwire_ledger::init(&ledger.location(), &[]).await.unwrap();
    without_init(ledger, backend, settings).await
}

pub(crate) async fn without_init(ledger: &Simulated, backend: &Mock, settings: &str) -> Site {
    let folder = folder();
    let file = folder.path().join("edge.toml");
    std::fs::write(&file, PREAMBLE.to_owned() + settings + &one_route(&[&backend.url], "")).unwrap();
    let edge = Edge::start(Config::load(&file, Some(ledger.location())).unwrap()).await.unwrap();
    Site { phone: connect(edge.local_addr(), folder.path()).await.unwrap(), edge, folder }
}

#[tokio::test]
async fn sqlite_has_no_shards() {
    let folder = folder();
    let settings =
        PREAMBLE.replace("'ledger.db'", "['a.db', 'b.db']") + &one_route(&["http://127.0.0.1:1"], "");
    let error = match Config::parse(&settings, folder.path()) {
        Ok(config) => Edge::start(config).await.err().unwrap().to_string(),
        Err(error) => error.to_string(),
    };
    assert!(error.contains("SQLite") && !folder.path().join("a.db").exists(), "{error}");
}

#[tokio::test]
async fn the_clients_own_keys_go_round_a_stuck_shard_and_the_apps_wait_for_it() {
    let mut backend = Mock::start();
    backend.always("paid");
    let ledger = Simulated::new(3);
    let site = on(&ledger, &backend, "").await;
    let client = site.client();
    let lock = ledger.stall(1).await;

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
async fn a_phone_pays_abroad_while_its_region_is_cut_off_and_then_at_home_again() {
    let mut backend = Mock::start();
    backend.always("paid");
    let ledger = Simulated::new(2);
    ledger.place(0, "eu", "eu-a");
    ledger.place(1, "us", "us-a");
    let site = on(&ledger, &backend, "region = 'eu'\n").await;
    let client = site.client();
    let mut payments = 0;
    let mut pay = async || {
        let mut request = request("POST", "/pay", &[], "10 EUR");
        request.extensions_mut().insert(Keyed);
        assert_eq!(Answer::read(client.send(request).await.unwrap()).await.body, "paid");
        payments += 1;
    };
    let results = |shard| -> u32 {
        ledger.with_database(shard, |db| {
            db.query_row("SELECT count(*) FROM results", [], |row| row.get(0)).unwrap()
        })
    };

    let cut = ledger.stall(0).await;
    pay().await;
    assert_eq!([results(0), results(1)], [0, 1]);
    drop(cut);
    eventually("a payment at home", async || {
        pay().await;
        results(0) > 0
    })
    .await;
    assert_eq!(backend.requests(), payments);
}

#[tokio::test]
async fn settings_fit_what_quiche_takes_and_each_handle_has_a_reading() {
    let mut backend = Mock::start();
    backend.always("paid");
    for (shards, rules) in [(2, 0), (3, 12), (6, 12), (9, 1), (9, 6), (12, 0), (16, 12), (17, 13)] {
        let route = |n| format!("[[route]]\npath = '/pay{n}'\nrequire_key = true\nrefused_statuses = []\n");
        let ledger = Simulated::new(shards);
        let site = on(&ledger, &backend, &String::from_iter((0..rules).map(route))).await;
        let client = site.client();
        let mut request = request("POST", "/pay", &[], "10 EUR");
        request.extensions_mut().insert(Keyed);
        let handle = client.send(request).await.unwrap().extensions_mut().remove::<Handle>().unwrap();
        let mut headers = http::HeaderMap::new();
        handle.apply(&mut headers);
        assert_eq!(Reading::from_headers(&headers).unwrap().numbers().len(), 2 * shards);

        let connection = client.connection().unwrap();
        let mut frame = Vec::new();
        for id in (0..0x40).chain(0x1a4c_1000..0x1a4c_4000).chain(0x4c57_0000..0x4c57_0100) {
            if let Some(value) = connection.peer_setting(id) {
                put_varint(id, &mut frame);
                put_varint(value, &mut frame);
            }
        }
        assert!((64..=256).contains(&frame.len()), "{shards} shards, {rules} rules: {} bytes", frame.len());
    }
}

#[tokio::test]
async fn an_own_key_that_has_paid_ends_as_unknown_while_its_shard_is_down() {
    let mut backend = Mock::start();
    backend.always("paid");
    let ledger = Simulated::new(2);
    let site = on(&ledger, &backend, "").await;
    let client = site.client();
    assert_eq!(client.send(payment()).await.unwrap().status(), 200);

    let shard = Slots::of(crate::support::KEY.as_bytes()) / 512;
    let cut = ledger.stall(shard).await;
    eventually("a refusal", async || site.ask(payment()).await.status == 503).await;
    site.metric(&format!("larkwire_ledger_shard_up{{shard=\"{shard}\"}} 0")).await;
    let mut again = payment();
    let head = std::time::Duration::from_secs(8);
    again.extensions_mut().insert(larkwire::Timeouts { head, ..Default::default() });
    let error = client.send(again).await.unwrap_err();
    assert_eq!((error.outcome(), error.status().unwrap().as_u16()), (larkwire::Outcome::OutcomeUnknown, 503));

    drop(cut);
    let receipt = client.resume(error.handle().unwrap(), payment()).await.unwrap();
    assert_eq!((receipt.status().as_u16(), backend.requests()), (200, 1));
}
