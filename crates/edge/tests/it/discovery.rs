//! Pools whose members come from DNS, from a file, or from a reload.

use std::net::SocketAddr;
use std::sync::Arc;

use hickory_resolver::proto::op::{Message, ResponseCode};
use hickory_resolver::proto::rr::rdata::SRV;
use hickory_resolver::proto::rr::{Name, RData, Record};
use larkwire::payment::Verdict::Unavailable;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, UdpSocket};

use crate::support::{Mock, Site, Vacancy, config, eventually, folder, get, one_route, payment};

/// A DNS server. With no zone it fails every question.
struct Dns {
    address: SocketAddr,
    zone: Arc<Mutex<Option<Vec<Record>>>>,
}

impl Dns {
    async fn start() -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let dns = Self { address: socket.local_addr().unwrap(), zone: Arc::default() };
        let zone = dns.zone.clone();
        tokio::spawn(async move {
            let mut packet = [0; 1500];
            while let Ok((length, client)) = socket.recv_from(&mut packet).await {
                let mut reply = Message::from_vec(&packet[..length]).unwrap().into_response();
                let question = reply.queries[0].clone();
                let fits =
                    |it: &Record| it.name == *question.name() && it.record_type() == question.query_type();
                match zone.lock().clone() {
                    Some(records) => reply.answers = records.into_iter().filter(fits).collect(),
                    None => reply.metadata.response_code = ResponseCode::ServFail,
                }
                socket.send_to(&reply.to_vec().unwrap(), client).await.ok();
            }
        });
        dns
    }

    fn set(&self, records: impl IntoIterator<Item = (&'static str, RData)>) {
        let record = |(name, data)| Record::from_rdata(Name::from_ascii(name).unwrap(), 1, data);
        *self.zone.lock() = Some(records.into_iter().map(record).collect());
    }

    /// Each backend with its priority and weight.
    fn set_service(&self, backends: &[(&Mock, u16, u16)]) {
        let records = backends.iter().map(|&(backend, priority, weight)| {
            let target = "box.test.".parse().unwrap();
            ("_api._tcp.test.", RData::SRV(SRV::new(priority, weight, port(&backend.url), target)))
        });
        self.set(records.chain([("box.test.", address("127.0.0.1"))]));
    }

    async fn site(&self, backend: &str) -> Site {
        let rules = format!("pool.resolvers = ['{}']\npool.slow_start = '1ms'\nhedge = false", self.address);
        Site::start(&one_route(&[backend], &rules)).await
    }
}

const SERVICE: &str = "http+srv://_api._tcp.test";

fn address(text: &str) -> RData {
    text.parse::<std::net::IpAddr>().unwrap().into()
}

fn port(url: &str) -> u16 {
    url.rsplit(':').next().unwrap().parse().unwrap()
}

pub(crate) fn saying(text: &'static str) -> Mock {
    let mut backend = Mock::start();
    backend.always(text);
    backend
}

async fn until_answered_by(site: &Site, text: &str) {
    let is_answered = async || {
        let answer = site.ask(get("/")).await;
        assert_eq!(answer.status, 200, "{answer:?}");
        answer.body == text
    };
    eventually(text, is_answered).await;
}

#[tokio::test]
async fn each_address_of_a_name_has_its_own_health() {
    let (dns, alive) = (Dns::start().await, saying("alive"));
    let port = port(&alive.url);
    dns.set(["127.0.0.2", "::ffff:127.0.0.1"].map(|it| ("api.test.", address(it))));
    let site = dns.site(&format!("http://api.test:{port}")).await;
    assert_eq!(site.ask(payment()).await.body, "alive");
    assert_eq!(site.ask(get("/")).await.body, "alive");
    site.backend_is(&format!("http://127.0.0.2:{port}"), false).await;
    site.backend_is(&format!("http://[::ffff:127.0.0.1]:{port}"), true).await;
}

#[tokio::test]
async fn a_backend_that_leaves_dns_finishes_its_payment_and_gets_no_more() {
    let (dns, mut old, new) = (Dns::start().await, Mock::start(), saying("new"));
    dns.set_service(&[(&old, 0, 0)]);
    let site = dns.site(SERVICE).await;
    let (paid, paying) = (site.send(payment()), old.next().await);
    dns.set_service(&[(&new, 0, 0)]);
    site.backend_is(&new.url, true).await;
    assert_eq!(site.ask(get("/")).await.body, "new");
    let labels = format!("backend=\"{}\",pool=\"main\"", old.url);
    site.metric(&format!("larkwire_backend_open{{{labels}}} 1")).await;
    paying.ok("paid").await;
    assert_eq!(paid.await.unwrap().body, "paid");
    site.metric(&format!("larkwire_backend_responses_total{{{labels},status=\"2xx\"}} 1")).await;
    site.metric(&format!("larkwire_backend_response_head_seconds_count{{{labels}}} 1")).await;
}

#[tokio::test]
async fn the_last_answer_outlives_a_resolvers_trouble_but_not_its_denial() {
    let (dns, backend) = (Dns::start().await, saying("alive"));
    dns.set_service(&[(&backend, 0, 0)]);
    let site = dns.site(SERVICE).await;
    assert_eq!(site.ask(get("/")).await.body, "alive");
    *dns.zone.lock() = None;
    site.metric("larkwire_pool_lookups_failing{pool=\"main\"} 1").await;
    assert_eq!(site.ask(get("/")).await.body, "alive");

    dns.set([]);
    site.metric("larkwire_pool_backends{pool=\"main\"} 0").await;
    let refused = site.ask(payment()).await;
    assert!(refused.gist() == (503, Some(Unavailable)) && refused.body.starts_with("no_backends"));
    dns.set_service(&[(&backend, 0, 0)]);
    site.backend_is(&backend.url, true).await;
    assert_eq!(site.ask(payment()).await.body, "alive");
}

#[tokio::test]
async fn srv_records_are_used_by_priority_and_weight() {
    let (dns, light, heavy, spare) = (Dns::start().await, saying("a"), saying("b"), saying("spare"));
    dns.set_service(&[(&light, 10, 1), (&heavy, 10, 3), (&spare, 20, 100)]);
    let site = dns.site(SERVICE).await;
    for _ in 0..400 {
        site.ask(get("/")).await;
    }
    assert!(light.requests() > 0 && heavy.requests() > 2 * light.requests(), "{}", light.requests());
    assert_eq!(spare.requests(), 0);
    light.stop_listening();
    heavy.stop_listening();
    assert_eq!(site.ask(payment()).await.body, "spare");
}

#[tokio::test]
async fn a_file_is_followed_however_it_is_saved_and_a_bad_one_changes_nothing() {
    let (folder, first, second) = (folder(), saying("first"), saying("second"));
    let path = folder.path().join("backends.txt");
    std::fs::write(&path, &first.url).unwrap();
    let site = Site::start_in(folder, "[pool.main]\nbackends_file = 'backends.txt'\n[[route]]").await;
    let save = |text: String| {
        std::fs::write(path.with_extension("new"), text).unwrap();
        std::fs::rename(path.with_extension("new"), &path).unwrap();
    };
    assert_eq!(site.ask(get("/")).await.body, "first");
    save(format!("{}\nnonsense", second.url));
    site.metric("larkwire_pool_lookups_failing{pool=\"main\"} 1").await;
    assert_eq!(site.ask(get("/")).await.body, "first");
    save(format!("\u{feff}# the new one\r\n\r\n  {} # here\r\n", second.url));
    until_answered_by(&site, "second").await;
    std::fs::remove_file(&path).unwrap();
    site.metric("larkwire_pool_lookups_failing{pool=\"main\"} 1").await;
    assert_eq!(site.ask(get("/")).await.body, "second");
}

#[tokio::test]
async fn an_idle_connection_survives_a_change_and_a_newcomer_gets_nothing_until_it_passes_a_probe() {
    let (site, mut old) = Site::with_mock("").await;
    let answer = site.send(get("/"));
    old.next().await.ok("").await;
    answer.await.unwrap();
    let (starting, absent) = (Mock::start(), Vacancy::new());
    starting.set_healthy(false);
    let settings = one_route(&[&starting.url, &absent.url, &old.url], "pool.max_waiting = 9\nhedge = false");
    site.edge.reload(&config(site.folder.path(), &settings)).unwrap();
    for _ in 0..6 {
        let (answer, exchange) = (site.send(get("/")), old.next().await);
        assert!(exchange.reused);
        exchange.ok("").await;
        answer.await.unwrap();
    }
}

#[tokio::test]
async fn a_newcomers_share_starts_small() {
    let (old, new) = (saying("old"), saying("new"));
    let rules = "pool.slow_start = '10h'\nhedge = false";
    let site = Site::start(&one_route(&[&old.url], rules)).await;
    site.edge.reload(&config(site.folder.path(), &one_route(&[&old.url, &new.url], rules))).unwrap();
    for _ in 0..3 {
        until_answered_by(&site, "new").await;
    }
    assert!(old.requests() > 100, "{}", old.requests());
}

/// As nginx does with `return 444` in its default server.
#[tokio::test]
async fn a_newcomer_that_drops_requests_for_other_hosts_still_joins() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let picky = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut tcp, _)) = listener.accept().await {
            let mut head = [0; 4096];
            if tcp.read(&mut head).await.is_ok() && String::from_utf8_lossy(&head).contains("host: api.test")
            {
                tcp.write_all(b"HTTP/1.1 200 \r\nconnection: close\r\ncontent-length: 3\r\n\r\nnew")
                    .await
                    .ok();
            }
        }
    });
    let old = saying("old");
    let site = Site::start(&one_route(&[&old.url], "")).await;
    site.edge
        .reload(&config(site.folder.path(), &one_route(&[&old.url, &picky], "pool.slow_start = '1ms'")))
        .unwrap();
    until_answered_by(&site, "new").await;
}
