//! Many phones on the client's public API, or an origin for them.
//!
//! `limits_crowd origin ADDRESS` serves HTTP/1.1: /bytes/N, /sleep/MS, /events/MS, /status/N, /echo and /stall.
//! `limits_crowd SETTINGS` runs `phones` clients, each with `each` loops of one request, and prints the count of each
//! kind of ending once a second, as JSON.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use http_body_util::BodyExt;
use larkwire::client::{Keyed, Mode, Streaming};
use larkwire::{Body, BoxError, Client, Error, Timeouts};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::time::sleep;

#[derive(Default)]
struct Tally {
    counts: BTreeMap<String, u64>,
    waits: Vec<f64>,
    bytes: u64,
}

struct Random(u64);

impl Random {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let z = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
        let z = (z ^ (z >> 27)).wrapping_mul(0x94d049bb133111eb);
        z ^ (z >> 31)
    }

    fn below(&mut self, n: u64) -> u64 {
        self.next() % n
    }

    fn text(&mut self, alphabet: &[u8], length: u64) -> Vec<u8> {
        (0..length).map(|_| alphabet[self.below(alphabet.len() as u64) as usize]).collect()
    }
}

fn seconds(value: &Value) -> Option<Duration> {
    value.as_f64().map(Duration::from_secs_f64)
}

/// Fields that repeat, drift, count and change their shape.
fn fields(random: &mut Random, seed: u64, number: u64) -> Vec<(String, Vec<u8>)> {
    const ALPHABETS: [&[u8]; 6] = [
        b"0123456789",
        b"0123456789abcdef",
        b"0123456789ABCDEF-",
        b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_",
        b"09az:/=.,;+%\"\x80\xff",
        b"01",
    ];
    let mut shape = Random(seed ^ (number / 700).wrapping_mul(77) ^ random.below(1 + number / 3000 % 40));
    let mut list = Vec::new();
    for _ in 0..1 + shape.below(24) {
        let name = format!("x-f{}", shape.below(60));
        let mut value = Vec::new();
        for _ in 0..1 + shape.below(4) {
            let alphabet = ALPHABETS[shape.below(6) as usize];
            let (kind, a, b) = (shape.below(12), shape.next(), shape.next());
            let odd = random.below(40) == 0;
            let piece = match if odd { random.below(12) } else { kind } {
                0 | 1 => Random(a).text(alphabet, b % 40),
                2 => Random(a ^ (number / (1 + b % 300))).text(alphabet, b % 700),
                3 => random.text(alphabet, 1 + b % 36),
                4 => format!("{}", (a >> (b % 64)).wrapping_add(number)).into_bytes(),
                5 => format!(
                    "{:0w$}",
                    (a >> (b % 64)).wrapping_sub(number * (b % 1000)),
                    w = (b % 22) as usize
                )
                .into_bytes(),
                6 => format!("{:08x}", (a as u32).wrapping_add(number as u32)).into_bytes(),
                7 => format!("{:.6}", (number % 2000) as f64 / 1e4 - 0.1 + (a % 3) as f64).into_bytes(),
                8 => format!(
                    "2027-{:02}-{:02}T{:02}:{:02}:{:02}",
                    1 + a % 12,
                    1 + number / 999 % 31,
                    number / 360 % 25,
                    number / 6 % 60,
                    number % 61
                )
                .into_bytes(),
                9 => Random(a ^ random.below(1 + b % 50)).text(alphabet, 1 + b % 20),
                10 => format!(
                    "{}",
                    [0, 9, 99, u32::MAX as u64, i64::MAX as u64, 9999999999999999999, u64::MAX]
                        [random.below(7) as usize]
                        .wrapping_add(random.below(2))
                )
                .into_bytes(),
                _ => {
                    let length = random.below(9);
                    random.text(alphabet, length)
                }
            };
            value.extend(piece);
            value.extend(shape.text(b"-.;=/", a % 2));
        }
        if random.below(60) != 0 {
            list.push((name, value));
        }
    }
    list.sort_by(|a, b| a.0.cmp(&b.0));
    list
}

async fn exchange(
    client: &Client,
    s: &Value,
    tally: &Mutex<Tally>,
    name: &str,
    sent: Vec<(String, Vec<u8>)>,
) -> Result<String, Error> {
    let mut request = http::Request::builder()
        .method(s["method"].as_str().unwrap_or("GET"))
        .uri(s["url"].as_str().unwrap().replace("{n}", name));
    for (name, value) in s["headers"].as_object().into_iter().flatten() {
        request = request.header(name, value.as_str().unwrap_or_default());
    }
    for (name, value) in &sent {
        request = request.header(name, &value[..]);
    }
    if let Some(limit) = seconds(&s["timeout"]) {
        request = request.extension(Timeouts { head: limit, body_stall: limit });
    }
    if s["keyed"] == true {
        request = request.extension(Keyed);
    }
    if s["streaming"] == true {
        request = request.extension(Streaming);
    }
    static FILLER: std::sync::LazyLock<Vec<u8>> = std::sync::LazyLock::new(|| vec![0; 1 << 30]);
    let body = Body::from(bytes::Bytes::from_static(&FILLER[..s["size"].as_u64().unwrap_or(0) as usize]));
    let (head, mut body) = client.send(request.body(body).unwrap()).await?.into_parts();
    if s["follow"] == true {
        *tally.lock().unwrap().counts.entry(format!("head {}", head.status.as_u16())).or_default() += 1;
    }
    if let Some(hold) = seconds(&s["hold"]) {
        sleep(hold).await;
    }
    let (mut length, mut whole) = (0, Vec::new());
    while let Some(frame) = body.frame().await {
        let Ok(data) = frame?.into_data() else { continue };
        length += data.len() as u64;
        tally.lock().unwrap().bytes += data.len() as u64;
        if s["fuzz"] == true {
            whole.extend_from_slice(&data);
        }
        if s["stop_after"].as_u64().is_some_and(|it| length >= it) {
            sleep(Duration::from_secs(3600)).await;
        }
        if let Some(rate) = s["rate"].as_f64() {
            sleep(Duration::from_secs_f64(data.len() as f64 / rate)).await;
        }
    }
    let reason = head.headers.get("larkwire-reason").and_then(|it| it.to_str().ok()).unwrap_or("");
    let mut ending = format!("{} {:?} {reason}", head.status.as_u16(), head.version).trim().to_owned();
    if head.status == 200 && s["length"].as_u64().is_some_and(|it| it != length) {
        ending += " WRONG LENGTH";
    }
    if head.status == 200 && s["fuzz"] == true {
        let expected: Vec<u8> =
            sent.iter().flat_map(|(n, v)| [n.as_bytes(), b": ", v, b"\r\n"].concat()).collect();
        let mut back: Vec<_> = head
            .headers
            .iter()
            .filter(|it| it.0.as_str().starts_with("x-f"))
            .map(|(n, v)| (n.to_string(), v.as_bytes().to_vec()))
            .collect();
        back.sort_by(|a, b| a.0.cmp(&b.0));
        if whole != expected || back != sent {
            eprintln!("WRONG\n{}\n{}\n{:?}", expected.escape_ascii(), whole.escape_ascii(), head.headers);
            ending += " WRONG HEADERS";
        }
    }
    Ok(ending)
}

async fn crowd(s: Arc<Value>) -> Result<(), BoxError> {
    let (tally, began) = (Arc::new(Mutex::new(Tally::default())), Instant::now());
    let (phones, mut loops, mut clients) = (s["phones"].as_u64().unwrap_or(1), Vec::new(), Vec::new());
    // Each of `mix` overrides the settings for a share of the loops.
    let merged = |kind: &Value| {
        let mut all = (*s).clone();
        kind.as_object().into_iter().flatten().for_each(|(name, value)| all[name] = value.clone());
        Arc::new(all)
    };
    let kinds: Vec<_> = s["mix"].as_array().map_or(vec![s.clone()], |mix| mix.iter().map(merged).collect());
    for phone in 0..phones {
        let edges = s["edges"].as_array().into_iter().flatten().filter_map(Value::as_str);
        let client = edges
            .fold(Client::builder(), |builder, edge| builder.edge(edge))
            .root_pem(std::fs::read(s["ca"].as_str().unwrap_or("ca.pem"))?)
            .standard(s["standard"] == true)
            .tcp_fallback(s["fallback"] == true || s["tcp"] == true)
            .build()?;
        if s["tcp"] == true {
            client.set_mode(Mode::TcpOnly)?;
        }
        clients.push(client.clone());
        let numbers = Arc::new(std::sync::atomic::AtomicU64::new(0));
        let seed = s["seed"].as_u64().unwrap_or(1) * 1_000_003 + phone;
        for lane in 0..s["each"].as_u64().unwrap_or(1) {
            let s = kinds[lane as usize % kinds.len()].clone();
            let (client, tally, numbers) = (client.clone(), tally.clone(), numbers.clone());
            loops.push(tokio::spawn(async move {
                let mut random = Random(seed << 20 | lane);
                let end = began + seconds(&s["seconds"]).unwrap_or(Duration::from_secs(600));
                sleep(seconds(&s["after"]).unwrap_or_default()).await;
                sleep(seconds(&s["ramp"]).unwrap_or_default().mul_f64(phone as f64 / phones as f64)).await;
                sleep(seconds(&s["stagger"]).unwrap_or_default().mul_f64(lane as f64)).await;
                for _ in 0..s["count"].as_u64().unwrap_or(u64::MAX) {
                    if Instant::now() >= end {
                        break;
                    }
                    let number = numbers.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
                    let sent = if s["fuzz"] == true { fields(&mut random, seed, number) } else { Vec::new() };
                    let cancels = random.below(100) < s["cancel_percent"].as_u64().unwrap_or(100);
                    let limit = match seconds(&s["cancel"]).filter(|_| cancels) {
                        Some(most) => most.mul_f64(random.below(1000) as f64 / 1e3),
                        None => seconds(&s["drop"]).unwrap_or(Duration::from_secs(3600)),
                    };
                    let (asked, name) = (Instant::now(), format!("{phone}-{number}"));
                    let ending =
                        match tokio::time::timeout(limit, exchange(&client, &s, &tally, &name, sent)).await {
                            Ok(Ok(ending)) => ending,
                            Ok(Err(error)) => {
                                format!("{:?} {:?} {:.150}", error.outcome(), error.kind(), error.to_string())
                            }
                            Err(_) => "cancelled".into(),
                        };
                    {
                        let mut tally = tally.lock().unwrap();
                        *tally
                            .counts
                            .entry(s["label"].as_str().unwrap_or("").to_owned() + &ending)
                            .or_default() += 1;
                        tally.waits.push(asked.elapsed().as_secs_f64());
                    }
                    if let Some(pause) = seconds(&s["pause"]) {
                        sleep(pause).await;
                    }
                    if let Some(period) = s["period"].as_f64() {
                        let now = began.elapsed().as_secs_f64();
                        if now % period > s["busy"].as_f64().unwrap_or(0.0) {
                            sleep(Duration::from_secs_f64(period - now % period)).await;
                        }
                    }
                }
            }));
        }
    }
    let mut next = began;
    loop {
        sleep(Duration::from_millis(20)).await;
        let open = loops.iter().filter(|it| !it.is_finished()).count();
        if open == 0 || Instant::now() >= next {
            next += Duration::from_secs(1);
            let mut tally = tally.lock().unwrap();
            let mut waits = std::mem::take(&mut tally.waits);
            waits.sort_by(f64::total_cmp);
            let round = |it: Option<&f64>| it.map(|it| (it * 1e3).round() / 1e3);
            let at = (began.elapsed().as_secs_f64() * 10.0).round() / 10.0;
            println!(
                "{}",
                json!({"at": at, "open": open, "counts": tally.counts, "bytes": tally.bytes, "median": round(waits.get(waits.len() / 2)), "most": round(waits.last())})
            );
        }
        if open == 0 {
            break;
        }
    }
    if s["stats"] == true {
        eprintln!("{:?}", clients[0].stats());
    }
    sleep(seconds(&s["linger"]).unwrap_or_default()).await;
    futures_util::future::join_all(clients.iter().map(Client::close)).await;
    Ok(())
}

async fn serve(peer: tokio::net::TcpStream) -> Result<(), BoxError> {
    static FILLER: [u8; 65536] = [b'x'; 65536];
    peer.set_nodelay(true)?;
    let mut peer = BufReader::with_capacity(4096, peer);
    loop {
        let (mut first, mut echo, mut length) = (String::new(), Vec::new(), 0);
        if peer.read_line(&mut first).await? == 0 {
            return Ok(());
        }
        loop {
            let mut line = Vec::new();
            if peer.read_until(b'\n', &mut line).await? <= 2 {
                break;
            } else if let Some(text) = line.strip_prefix(b"content-length: ") {
                length = str::from_utf8(text)?.trim().parse()?;
            } else if line.starts_with(b"x-f") && line[3].is_ascii_digit() {
                echo.extend(line);
            }
        }
        let target = first.split(' ').nth(1).unwrap_or("/").to_owned();
        let number_after =
            |word: &str| target.split(['/', '?']).skip_while(|it| *it != word).nth(1)?.parse::<u64>().ok();
        if target.contains("/stall") {
            sleep(Duration::from_secs(300)).await;
        }
        tokio::io::copy(&mut (&mut peer).take(length), &mut tokio::io::sink()).await?;
        let mut byte = [0];
        if let Some(ms) = number_after("sleep")
            && tokio::time::timeout(Duration::from_millis(ms), peer.read(&mut byte)).await.is_ok()
        {
            return Ok(());
        }
        if let Some(ms) = number_after("events") {
            peer.write_all(
                b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n",
            )
            .await?;
            loop {
                peer.write_all(b"9\r\ndata: x\n\n\r\n").await?;
                if tokio::time::timeout(Duration::from_millis(ms), peer.read(&mut byte)).await.is_ok() {
                    return Ok(());
                }
            }
        }
        let (status, size) = (number_after("status").unwrap_or(200), number_after("bytes").unwrap_or(0));
        let public = if target.contains("/public") { "cache-control: public, max-age=600\r\n" } else { "" };
        let head = format!(
            "HTTP/1.1 {status} X\r\ncontent-type: text/plain\r\n{public}content-length: {}\r\n",
            size + echo.len() as u64
        );
        let mut left = size.saturating_sub(16384);
        peer.write_all(&[head.as_bytes(), &echo, b"\r\n", &echo, &FILLER[..(size - left) as usize]].concat())
            .await?;
        while left > 0 {
            left -= peer.write(&FILLER[..left.min(65536) as usize]).await? as u64;
        }
    }
}

fn main() -> Result<(), BoxError> {
    let words: Vec<String> = std::env::args().collect();
    let settings: Value = serde_json::from_str(&words[1]).unwrap_or_default();
    let threads = settings["threads"].as_u64().unwrap_or(2) as usize;
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?.block_on(
        async {
            if words[1] != "origin" {
                return crowd(Arc::new(settings)).await;
            }
            let socket = tokio::net::TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(words[2].parse()?)?;
            let listener = socket.listen(65535)?;
            loop {
                if let Ok((peer, _)) = listener.accept().await {
                    tokio::spawn(serve(peer));
                }
            }
        },
    )
}
