//! Sends an app's requests, four at a time, and prints the median header sizes of each 100.
use larkwire::{BoxError, Client, HeaderBytes};

fn text(mut seed: u64, len: usize) -> String {
    let mut next = || {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"[(seed >> 58) as usize] as char
    };
    (0..len).map(|_| next()).collect()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), BoxError> {
    let [_, edge, ca, feeds, token_bytes, login_at] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("arguments".into());
    };
    let (feeds, login_at): (u64, u64) = (feeds.parse()?, login_at.parse()?);
    let client = Client::builder().edge(edge).server_name("localhost").root_pem(std::fs::read(ca)?);
    let client = client.bypass_proxy(true).tcp_fallback(false).build()?;
    let token = format!(
        "Bearer eyJhbGciOiJSUzI1NiJ9.{}.{}",
        text(1, token_bytes.parse::<usize>()? - 371),
        text(2, 342)
    );
    let (mut sizes, mut open) = (Vec::new(), Vec::new());
    for n in 0..600u64 {
        let id = |salt: u64| {
            (4 * n + salt)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .rotate_left(31)
                .wrapping_mul(0xbf58_476d_1ce4_e5b9)
        };
        let mut request = match n.checked_rem(feeds) {
            Some(feed) => http::Request::get(format!(
                "https://localhost/v1/feeds/{feed}?cursor={}",
                text(10 + feed, 450)
            ))
            .header("if-none-match", format!("\"{}\"", text(100 + feed, 40))),
            None => http::Request::get(format!(
                "https://localhost/tiles/16/{}/{}.mvt",
                10480 + id(0) % 50,
                25330 + id(1) % 50
            )),
        }
        .header(
            "user-agent",
            "Larkspur/7.41.2 (Android 15; Pixel 8 Pro; build AP4A.250105.002; en-US) okhttp/4.12.0",
        )
        .header("accept", "application/json")
        .header("accept-encoding", "gzip, br")
        .header("accept-language", "en-US,en;q=0.9")
        .header("x-device-id", "0f8fad5b-d9cb-469f-a165-70867728950e")
        .header("x-app-version", "7.41.2")
        .header("traceparent", format!("00-{:016x}{:016x}-{:016x}-01", id(0), id(1), id(2)))
        .header("x-request-id", format!("{:016x}{:016x}", id(3), !id(3).rotate_left(17)));
        if n >= login_at {
            request = request.header("authorization", &token);
        }
        let (client, request) = (client.clone(), request.body(())?);
        open.push(tokio::spawn(async move { client.send(request).await }));
        if open.len() == 4 {
            for call in open.drain(..) {
                let sent = *call.await??.extensions().get::<HeaderBytes>().ok_or("no sizes")?;
                sizes.push((sent.encoded, sent.raw));
            }
        }
    }
    for hundred in sizes.chunks_mut(100) {
        hundred.sort();
        print!("{}/{} ", hundred[50].0, hundred[50].1);
    }
    Ok(())
}
