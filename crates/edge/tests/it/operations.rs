use larkwire::directory::Edition;
use larkwire::payment::Verdict::Replayed;
use larkwire_edge::Config;

use crate::support::{
    Mock, PAID, PREAMBLE, Site, config, connect, eventually, folder, get, one_route, payment,
    write_certificate,
};

#[tokio::test]
async fn a_reload_swaps_routes_and_certificates_under_open_connections() {
    let (site, mut old) = Site::with_mock("").await;
    let under_way = (site.send(get("/")), old.next().await);

    // The edge would follow its own files without a reload.
    let (elsewhere, mut new) = (folder(), Mock::start());
    let folder = elsewhere.path();
    new.always("new");
    let preamble = PREAMBLE.replace("ledger.db", &site.folder.path().join("ledger.db").to_string_lossy());
    let config = |folder, settings: &str| Config::parse(&format!("{preamble}{settings}"), folder).unwrap();
    assert!(connect(site.edge.local_addr(), folder).await.is_err());
    let reload = |top| site.edge.reload(&config(folder, &format!("{top}\n{}", one_route(&[&new.url], ""))));
    assert_eq!(reload("tcp = false").unwrap(), ["tcp"]);
    assert!(connect(site.edge.local_addr(), folder).await.is_err());
    assert_eq!(reload("").unwrap(), [""; 0]);

    assert_eq!(site.ask(get("/")).await.body, "new");
    eventually("the new certificate", async || connect(site.edge.local_addr(), folder).await.is_ok()).await;
    under_way.1.ok("old").await;
    assert_eq!(under_way.0.await.unwrap().body, "old");
}

/// A phone asks only on a connection whose SETTINGS say so, and a take-over brings all phones in the first seconds.
#[tokio::test]
async fn the_first_connection_hears_of_a_directory_whose_names_are_still_being_looked_up() {
    let folder = folder();
    std::fs::write(folder.path().join("edges.txt"), "localhost:4433 oslo").unwrap();
    let backend = Mock::start();
    let settings = format!("directory = \"edges.txt\"\n{}", one_route(&[&backend.url], ""));
    let site = Site::start_in(folder, &settings).await;
    assert!(Edition::from_settings(|id| site.phone.peer_setting(id)).is_some());
}

#[tokio::test]
async fn a_drain_turns_readiness_off_and_lets_requests_finish() {
    let (site, mut backend) = Site::with_mock("").await;
    assert!(site.admin("/ready").await.starts_with("HTTP/1.1 200"));
    let (answer, exchange) = (site.send(get("/")), backend.next().await);
    tokio::join!(site.edge.drain(), async {
        site.phone.going_away().await;
        assert!(site.admin("/ready").await.starts_with("HTTP/1.1 503"));
        assert!(site.admin("/health").await.starts_with("HTTP/1.1 200"));
        exchange.ok("late").await;
        assert_eq!(answer.await.unwrap().body, "late");
    });
}

#[tokio::test]
async fn a_drain_outlasts_its_timeout_for_a_payment_in_flight() {
    let mut backend = Mock::start();
    let settings = format!("drain_timeout = '10ms'\n{}", one_route(&[&backend.url], ""));
    let site = Site::start(&settings).await;
    let sibling = site.sibling(&settings).await;
    let (_response, exchange) = (site.open(payment()), backend.next().await);
    let drained = tokio::spawn(async move { site.edge.drain().await });

    site.phone.closed().await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert!(!drained.is_finished());
    exchange.respond(PAID).await;
    drained.await.unwrap();
    assert_eq!(sibling.ask(payment()).await.gist(), (201, Some(Replayed)));
}

#[tokio::test]
async fn metrics_count_responses_refusals_and_payments_across_a_reload() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("fine");
    site.ask(payment()).await;
    site.edge.reload(&config(site.folder.path(), &one_route(&[&backend.url], ""))).unwrap();
    site.ask(get("/")).await;
    site.ask(payment().map(|_| "other".into())).await;
    for line in [
        "larkwire_responses_total{route=\"/\",status=\"2xx\"} 2",
        "larkwire_response_head_seconds_count{route=\"/\"} 3",
        "larkwire_refusals_total{reason=\"mismatch\",verdict=\"mismatch\"} 1",
        "larkwire_payments_executed_total 1",
        "larkwire_ledger_up 1",
    ] {
        site.metric(line).await;
    }
}

#[tokio::test]
async fn the_example_alerts_and_the_manual_name_only_metrics_that_exist() {
    let (site, _backend) = Site::with_mock("settle_path = '/settle'").await;
    let served = site.admin("/metrics").await;
    for file in ["deploy/alerts.yml", "docs/reference/operations.md"] {
        let text = std::fs::read_to_string(format!("{}/../../{file}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        let names: Vec<_> = words.filter(|word| word.starts_with("larkwire_")).collect();
        assert!(!names.is_empty());
        for name in names {
            let declared = match name.strip_suffix("_bucket").or(name.strip_suffix("_count")) {
                Some(family) => format!("# TYPE {family} histogram"),
                None => format!("# TYPE {name} "),
            };
            assert!(served.contains(&declared), "{file} names {name}");
        }
    }
}

#[tokio::test]
async fn a_reload_names_a_new_secret_among_what_needs_a_restart() {
    let (folder, backend) = (crate::support::folder(), Mock::start());
    let settings = format!("secret_file = 'secret'\n{}", one_route(&[&backend.url], ""));
    std::fs::write(folder.path().join("secret"), [1; 32]).unwrap();
    let site = Site::start_in(folder, &settings).await;
    let reload = || site.edge.reload(&config(site.folder.path(), &settings)).unwrap();
    write_certificate(site.folder.path());
    assert_eq!(reload(), [""; 0]);
    std::fs::write(site.folder.path().join("secret"), [2; 32]).unwrap();
    assert_eq!(reload(), ["secret_file"]);
}
