//! Backends' names on a machine with its own resolv.conf, hosts file and host name.

use std::net::{IpAddr, ToSocketAddrs};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use hickory_resolver::proto::op::{Message, ResponseCode};
use hickory_resolver::proto::rr::rdata::{CNAME, NS, SRV};
use hickory_resolver::proto::rr::{Name, RData, Record, RecordType};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, UdpSocket};
use tokio::time::{Instant, sleep};

use crate::support::{Site, folder, one_route};

const FIRST: &str = "127.0.1.1";
const SPARE: &str = "127.0.1.2";
const BOTH: &str = "nameserver 127.0.1.1\nnameserver 127.0.1.2\n";
const STATED: &str = "pool.resolvers = ['127.0.1.1:53', '127.0.1.2:53']";

/// Runs the calling test again on `edge.corp.test`, which has only loopback. Says whether this is that run.
fn on_machine(resolv_conf: &str, hosts: &[u8]) -> bool {
    if env::var_os("ON_MACHINE").is_some() {
        return true;
    }
    let folder = folder();
    fs::write(folder.path().join("resolv.conf"), resolv_conf).unwrap();
    fs::write(folder.path().join("hosts"), hosts).unwrap();
    let steps = "mount --bind resolv.conf /etc/resolv.conf && mount --bind hosts /etc/hosts \
        && ip link set lo up && hostname edge.corp.test && exec \"$@\"";
    let status = Command::new("unshare")
        .args(["--mount", "--uts", "--net", "sh", "-c", steps, "sh"])
        .arg(env::current_exe().unwrap())
        .args(["--ignored", "--exact", std::thread::current().name().unwrap()])
        .env("ON_MACHINE", "")
        .env("LD_LIBRARY_PATH", folder.path())
        .current_dir(folder.path())
        .status();
    assert!(status.unwrap().success());
    false
}

/// A DNS server. Each line of its zone is a name and an address, an alias, `srv:TARGET`, `SERVFAIL`, `SERVFAIL-A` or
/// `REFUSED`. With a line `DROP-AAAA`, it answers no such question. `SLOW-A` delays those for A, and `REFER` refers to the root.
/// `LAME` gives an empty answer with no flag, `NO-EDNS` refuses EDNS, and `NO-TCP` closes TCP and honours EDNS.
#[derive(Clone)]
struct Dns(Arc<Mutex<String>>);

impl Dns {
    async fn start(ip: &str, delay_ms: u64, zone: &str) -> Self {
        let dns = Self(Arc::new(Mutex::new(zone.into())));
        let udp = Arc::new(UdpSocket::bind((ip, 53)).await.unwrap());
        tokio::spawn(dns.clone().serve_udp(udp, Duration::from_millis(delay_ms)));
        tokio::spawn(dns.clone().serve_tcp(TcpListener::bind((ip, 53)).await.unwrap()));
        dns
    }

    fn set(&self, zone: &str) {
        *self.0.lock() = zone.into();
    }

    /// It cuts an answer at 512 bytes, wherever that is.
    async fn serve_udp(self, socket: Arc<UdpSocket>, delay: Duration) {
        let mut packet = [0; 1500];
        while let Ok((length, client)) = socket.recv_from(&mut packet).await {
            let question = Message::from_vec(&packet[..length]).unwrap();
            let kind = question.queries[0].query_type();
            if kind == RecordType::AAAA && self.0.lock().contains("DROP-AAAA") {
                continue;
            }
            let mut reply = self.reply(&packet[..length]);
            if reply.len() > 512 && !(question.edns.is_some() && self.0.lock().contains("NO-TCP")) {
                reply.truncate(512);
                reply[2] |= 2;
            }
            let is_slow = kind == RecordType::A && self.0.lock().contains("SLOW-A");
            let delay = if is_slow { Duration::from_millis(800) } else { delay };
            let socket = socket.clone();
            tokio::spawn(async move {
                sleep(delay).await;
                socket.send_to(&reply, client).await
            });
        }
    }

    async fn serve_tcp(self, listener: TcpListener) {
        while let Ok((mut tcp, _)) = listener.accept().await {
            let dns = self.clone();
            tokio::spawn(async move {
                while let Ok(length) = tcp.read_u16().await
                    && !dns.0.lock().contains("NO-TCP")
                {
                    let mut question = vec![0; length.into()];
                    tcp.read_exact(&mut question).await.unwrap();
                    let reply = dns.reply(&question);
                    tcp.write_all(&[&(reply.len() as u16).to_be_bytes(), &reply[..]].concat()).await.ok();
                }
            });
        }
    }

    fn reply(&self, packet: &[u8]) -> Vec<u8> {
        let mut reply = Message::from_vec(packet).unwrap().into_response();
        let question = reply.queries[0].clone();
        if self.0.lock().contains("NO-EDNS") && Message::from_vec(packet).unwrap().edns.is_some() {
            reply.metadata.response_code = ResponseCode::FormErr;
            return reply.to_vec().unwrap();
        }
        if self.0.lock().contains("LAME") {
            return reply.to_vec().unwrap();
        }
        if self.0.lock().contains("REFER") {
            let server = RData::NS(NS("a.root.test.".parse().unwrap()));
            reply.authorities.push(Record::from_rdata(Name::root(), 1, server));
            return reply.to_vec().unwrap();
        }
        reply.metadata.recursion_available = true;
        reply.metadata.response_code = ResponseCode::NXDomain;
        let owner = format!("{} ", question.name().to_ascii().trim_end_matches('.'));
        let once = format!("DENY-ONCE {owner}");
        if question.query_type() == RecordType::A && self.0.lock().contains(&once) {
            let zone = self.0.lock().replace(&once, "");
            self.set(&zone);
            return reply.to_vec().unwrap();
        }
        for value in self.0.lock().lines().filter_map(|line| line.strip_prefix(&owner)) {
            reply.metadata.response_code = match value {
                "SERVFAIL" => ResponseCode::ServFail,
                "SERVFAIL-A" if question.query_type() == RecordType::A => ResponseCode::ServFail,
                "SERVFAIL-A" => {
                    reply.metadata.response_code = ResponseCode::NoError;
                    continue;
                }
                "SERVFAIL-AAAA" if question.query_type() == RecordType::AAAA => ResponseCode::ServFail,
                "SERVFAIL-AAAA" => continue,
                "REFUSED" => ResponseCode::Refused,
                _ => ResponseCode::NoError,
            };
            let data = match (value.parse::<IpAddr>(), value.strip_prefix("srv:")) {
                _ if reply.metadata.response_code != ResponseCode::NoError => break,
                (Ok(ip), _) => ip.into(),
                (_, Some(target)) => RData::SRV(SRV::new(0, 0, 80, format!("{target}.").parse().unwrap())),
                _ => RData::CNAME(CNAME(format!("{value}.").parse().unwrap())),
            };
            if [question.query_type(), RecordType::CNAME].contains(&data.record_type()) {
                reply.answers.push(Record::from_rdata(question.name().clone(), 1, data));
            }
        }
        reply.to_vec().unwrap()
    }
}

async fn members(site: &Site) -> Vec<String> {
    let metrics = site.admin("/metrics").await;
    let lines = metrics.lines().filter_map(|line| line.strip_prefix("larkwire_backend_up{backend=\"http://"));
    let mut members: Vec<String> = lines.map(|line| line.split(":80\"").next().unwrap().into()).collect();
    members.sort();
    members
}

async fn until_members_are(site: &Site, expected: &[impl AsRef<str>]) {
    let limit = Instant::now() + Duration::from_secs(25);
    loop {
        let members = members(site).await;
        if members.iter().map(String::as_str).eq(expected.iter().map(AsRef::as_ref)) {
            return;
        }
        assert!(Instant::now() < limit, "the pool has {members:?}");
        sleep(Duration::from_millis(50)).await;
    }
}

async fn assert_finds(url: &str, rules: &str, expected: &str) -> Site {
    let site = Site::start(&one_route(&[url], rules)).await;
    until_members_are(&site, &[expected]).await;
    site
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn a_short_name_goes_by_the_search_list_and_not_the_machines_domain() {
    if on_machine("nameserver 127.0.1.1\nsearch prod.corp.test\n", b"") {
        Dns::start(FIRST, 0, "api.prod.corp.test 127.0.0.11\napi.corp.test 127.0.0.12").await;
        assert_finds("http://api", "", "127.0.0.11").await;
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn both_families_of_addresses_are_of_one_name() {
    if on_machine("nameserver 127.0.1.1\nsearch corp.test\n", b"") {
        Dns::start(FIRST, 0, "api.test 127.0.0.11\napi.test.corp.test ::1").await;
        assert_finds("http://api.test", "", "127.0.0.11").await;
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn a_failing_zone_leads_to_no_search_domain_and_takes_no_address_away() {
    if on_machine("nameserver 127.0.1.1\nsearch corp.test\n", b"") {
        let zone = |value| format!("api.test {value}\nblue.test 127.0.0.11\napi.test.corp.test 127.0.0.12");
        let dns = Dns::start(FIRST, 0, "").await;
        for (failing, well) in
            [("SERVFAIL", "127.0.0.11"), ("SERVFAIL", "blue.test"), ("SERVFAIL-A", "127.0.0.11")]
        {
            dns.set(&zone(failing));
            let site = Site::start(&one_route(&["http://api.test"], "")).await;
            sleep(Duration::from_secs(1)).await;
            assert_eq!(members(&site).await, [""; 0]);
            dns.set(&zone(well));
            until_members_are(&site, &["127.0.0.11"]).await;
            dns.set(&zone(failing));
            site.metric("larkwire_pool_lookups_failing{pool=\"main\"} 1").await;
            assert_eq!(members(&site).await, ["127.0.0.11"]);
        }
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn a_server_that_drops_questions_for_ipv6_holds_no_pool_up() {
    if on_machine("nameserver 127.0.1.1\nsearch other.test corp.test\n", b"") {
        Dns::start(FIRST, 0, "DROP-AAAA\napi.corp.test 127.0.0.11").await;
        let site = Site::start(&one_route(&["http://api"], "")).await;
        tokio::time::timeout(Duration::from_secs(4), until_members_are(&site, &["127.0.0.11"]))
            .await
            .unwrap();
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn a_name_means_what_it_does_to_the_c_library() {
    if !on_machine("", b"") {
        return;
    }
    let dns = Dns::start(FIRST, 0, "").await;
    let mut seed = 1_u64;
    let mut roll = |sides: usize| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (seed >> 33) as usize % sides
    };
    let lines = [
        "",
        "# search a.test",
        "search a.test b.test",
        "search b.test. corp.test",
        "search .a.test",
        "search .",
        "search . b.test",
        "search\tb.test\ta.test ",
        "domain a.test",
        "domain b.test",
        "options ndots:0",
        "options ndots:2",
        "options edns0 ndots:5 trust-ad",
        "options unheard-of ndots:3",
        "options no-tld-query",
    ];
    let mut compared = 0;
    while compared < 150 {
        let settings =
            format!("nameserver {FIRST}\n{}\n", [(); 3].map(|()| lines[roll(lines.len())]).join("\n"));
        fs::write("/etc/resolv.conf", &settings).unwrap();
        let name = ["api", "api.prod", "api.prod.test", "api.prod."][roll(4)];
        let mut zone = String::new();
        for (number, domain) in (1..).zip(["", ".a.test", ".b.test", ".corp.test"]) {
            for address in [format!("127.0.2.{number}"), format!("::ffff:127.0.3.{number}")] {
                if roll(2) == 0 {
                    zone += &format!("{}{domain} {address}\n", name.trim_end_matches('.'));
                }
            }
        }
        dns.set(&zone);
        // A new thread reads resolv.conf anew.
        let found = tokio::task::spawn_blocking(move || {
            std::thread::spawn(move || (name, 80).to_socket_addrs()).join()
        });
        let Ok(found) = found.await.unwrap().unwrap() else { continue };
        let mut expected: Vec<_> = found.map(|address| address.to_string().replace(":80", "")).collect();
        expected.sort();
        println!("{name}\n{settings}{zone}");
        until_members_are(&Site::start(&one_route(&[&format!("http://{name}")], "")).await, &expected).await;
        compared += 1;
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn an_alias_is_followed_when_it_moves() {
    if on_machine(BOTH, b"") {
        let zone = "api.test blue.test\nblue.test 127.0.0.11\ngreen.test 127.0.0.12";
        let dns = Dns::start(FIRST, 0, zone).await;
        let site = assert_finds("http://api.test", STATED, "127.0.0.11").await;
        dns.set(&zone.replacen("blue", "green", 1));
        until_members_are(&site, &["127.0.0.12"]).await;
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn a_spare_server_is_asked_only_when_the_first_has_no_answer() {
    if on_machine(BOTH, b"") {
        Dns::start(FIRST, 80, "api.test 127.0.0.11\n_api._tcp.test srv:api.test\nother.test REFUSED").await;
        Dns::start(SPARE, 0, "other.test 127.0.0.12").await;
        for rules in ["", STATED] {
            assert_finds("http://api.test", rules, "127.0.0.11").await;
            assert_finds("http+srv://_api._tcp.test", rules, "127.0.0.11").await;
            assert_finds("http://other.test", rules, "127.0.0.12").await;
        }
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn the_hosts_file_comes_first_whatever_its_comments_are_written_in() {
    if on_machine(BOTH, b"127.0.0.11 api.test\n# caf\xe9\n") {
        Dns::start(FIRST, 0, "api.test 127.0.0.12\napi.test ::1").await;
        for rules in ["", STATED] {
            assert_finds("http://api.test", rules, "127.0.0.11").await;
        }
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn odd_lines_in_resolv_conf_take_no_server_away() {
    if on_machine("search .corp.test a\\032b.test\noptions timeout:0 new\nnameserver 127.0.1.1\n", b"") {
        Dns::start(FIRST, 0, "api.test 127.0.0.11\n_api._tcp.test srv:api.test").await;
        assert_finds("http://api.test", "", "127.0.0.11").await;
        assert_finds("http+srv://_api._tcp.test", "", "127.0.0.11").await;
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn an_answer_that_is_cut_in_mid_record_is_asked_for_over_tcp() {
    if on_machine(BOTH, b"") {
        let addresses: Vec<_> = (10..50).map(|last| format!("127.0.3.{last}")).collect();
        let zone: Vec<_> = addresses.iter().map(|address| format!("api.test {address}")).collect();
        Dns::start(FIRST, 0, &zone.join("\n")).await;
        for rules in ["", STATED] {
            until_members_are(&Site::start(&one_route(&["http://api.test"], rules)).await, &addresses).await;
        }
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn one_denial_moves_no_pool_to_a_search_domain() {
    if on_machine("nameserver 127.0.1.1\nsearch corp.test\n", b"") {
        let zone = "api.test 127.0.0.11\napi.test.corp.test 127.0.0.12";
        let dns = Dns::start(FIRST, 0, zone).await;
        let site = assert_finds("http://api.test", "", "127.0.0.11").await;
        dns.set(&format!("{zone}\nDENY-ONCE api.test "));
        sleep(Duration::from_secs(4)).await;
        assert!(!site.admin("/metrics").await.contains("127.0.0.12"));
        dns.set("api.test.corp.test 127.0.0.12");
        until_members_are(&site, &["127.0.0.12"]).await;
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn the_answer_about_ipv4_counts_though_it_comes_last() {
    if on_machine("nameserver 127.0.1.1\nsearch other.test corp.test\n", b"") {
        let zone = "SLOW-A\napi.other.test SERVFAIL-AAAA\napi.corp.test 127.0.0.11\napi.corp.test ::1";
        Dns::start(FIRST, 0, zone).await;
        for url in ["http://api.corp.test.", "http://api"] {
            until_members_are(&Site::start(&one_route(&[url], "")).await, &["127.0.0.11", "[::1]"]).await;
        }
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn a_referral_is_no_answer() {
    if on_machine(BOTH, b"") {
        Dns::start(FIRST, 0, "REFER").await;
        Dns::start(SPARE, 0, "api.test 127.0.0.11").await;
        assert_finds("http://api.test", "", "127.0.0.11").await;
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn a_slow_server_is_waited_for_as_long_as_resolv_conf_says() {
    if on_machine(&format!("{BOTH}options timeout:20\n"), b"") {
        Dns::start(FIRST, 2500, "NO-TCP\napi.test 127.0.0.11").await;
        Dns::start(SPARE, 0, "").await;
        assert_finds("http://api.test", "", "127.0.0.11").await;
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn a_server_that_is_lame_or_lacks_edns_or_tcp_costs_no_name() {
    if on_machine(BOTH, b"") {
        let addresses: Vec<_> = (10..50).map(|last| format!("127.0.3.{last}")).collect();
        let zone: String = addresses.iter().map(|address| format!("api.test {address}\n")).collect();
        let (first, spare) = (Dns::start(FIRST, 0, "").await, Dns::start(SPARE, 0, "").await);
        for fault in ["LAME", "NO-EDNS", "NO-TCP"] {
            first.set(&format!("{zone}{fault}"));
            spare.set(if fault == "LAME" { &zone } else { "" });
            for rules in ["", STATED] {
                until_members_are(&Site::start(&one_route(&["http://api.test"], rules)).await, &addresses)
                    .await;
            }
        }
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn a_link_local_server_is_asked_on_its_interface() {
    if on_machine("nameserver fe80::53%dns.7-a # the router\n", b"") {
        shell(
            "ip link add other type veth peer other2 && ip link add dns.7-a type veth peer dns2 \
             && for it in other other2 dns.7-a dns2; do ip link set $it up; done \
             && ip addr add fe80::1/64 dev other nodad && ip addr add fe80::53/64 dev dns.7-a nodad",
        );
        Dns::start("fe80::53%dns.7-a", 0, "api.test 127.0.0.11").await;
        for rules in ["", "pool.resolvers = ['fe80::53%dns.7-a']"] {
            assert_finds("http://api.test", rules, "127.0.0.11").await;
        }
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn a_name_that_only_another_source_of_the_c_library_has_is_found() {
    if on_machine(BOTH, b"") {
        Dns::start(FIRST, 0, "").await;
        fs::write("corp.c", include_str!("support/nss_corp.c")).unwrap();
        shell(
            "cc -shared -fPIC corp.c -o libnss_corp.so.2 && echo 'hosts: files dns corp' >nsswitch.conf \
             && mount --bind nsswitch.conf /etc/nsswitch.conf",
        );
        assert_finds("http://api.corp", "", "127.0.0.11").await;
    }
}

#[tokio::test]
#[ignore = "needs root, for a machine of its own"]
async fn aliases_that_loop_are_a_failed_lookup() {
    if on_machine(BOTH, b"") {
        Dns::start(FIRST, 0, "api.test b.test\nb.test api.test").await;
        let site = Site::start(&one_route(&["http://api.test"], "")).await;
        site.metric("larkwire_pool_lookups_failing{pool=\"main\"} 1").await;
    }
}

fn shell(steps: &str) {
    assert!(Command::new("sh").args(["-c", steps]).status().unwrap().success());
}
