//! The PROXY protocol, versions 1 and 2, by which a TCP balancer names the client before TLS begins.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use larkwire_runtime::BoxError;
use ppp::{v1, v2};
use tokio::io::{AsyncRead, AsyncReadExt};

/// No header of either version is shorter.
const START_BYTES: usize = 14;
const LONGEST_LINE_BYTES: usize = 107;

/// Says which peers begin their connections with a header.
#[derive(Clone)]
pub(crate) struct Balancers(pub(crate) Arc<dyn Fn(IpAddr) -> bool + Send + Sync>);

impl Default for Balancers {
    fn default() -> Self {
        Self(Arc::new(|_| false))
    }
}

impl fmt::Debug for Balancers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Balancers").finish_non_exhaustive()
    }
}

/// Reads the header and no byte more. `None` is a connection of the balancer's own, such as a health check.
pub async fn read_client(stream: &mut (impl AsyncRead + Unpin)) -> Result<Option<SocketAddr>, BoxError> {
    let mut header = vec![0; START_BYTES];
    stream.read_exact(&mut header).await?;
    if header.starts_with(v2::PROTOCOL_PREFIX) {
        let length = stream.read_u16().await?;
        header.extend(length.to_be_bytes());
        stream.take(length.into()).read_to_end(&mut header).await?;
        let header = v2::Header::try_from(&header[..])?;
        return Ok(match (header.command, header.addresses) {
            (v2::Command::Proxy, v2::Addresses::IPv4(it)) => Some((it.source_address, it.source_port).into()),
            (v2::Command::Proxy, v2::Addresses::IPv6(it)) => Some((it.source_address, it.source_port).into()),
            _ => None,
        });
    }
    if !header.starts_with(v1::PROTOCOL_PREFIX.as_bytes()) {
        return Err("a listed balancer sent no PROXY header".into());
    }
    while !header.ends_with(b"\n") && header.len() < LONGEST_LINE_BYTES {
        header.push(stream.read_u8().await?);
    }
    Ok(match v1::Header::try_from(&header[..])?.addresses {
        v1::Addresses::Tcp4(it) => Some((it.source_address, it.source_port).into()),
        v1::Addresses::Tcp6(it) => Some((it.source_address, it.source_port).into()),
        v1::Addresses::Unknown => None,
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const HEADERS: [(&[u8], Option<&str>); 5] = [
        (b"PROXY TCP4 192.0.2.7 192.0.2.1 5000 443\r\n", Some("192.0.2.7:5000")),
        (b"PROXY TCP6 2001:db8::7 2001:db8::1 5000 443\r\n", Some("[2001:db8::7]:5000")),
        (b"PROXY UNKNOWN\r\n", None),
        (
            b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x10\xc0\0\x02\x07\xc0\0\x02\x01\x13\x88\x01\xbb\x04\0\x01x",
            Some("192.0.2.7:5000"),
        ),
        (b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0", None),
    ];

    #[tokio::test]
    async fn a_header_is_read_to_its_end_and_no_further() {
        for (header, client) in HEADERS {
            let mut stream = &[header, b"hello"].concat()[..];
            assert_eq!(read_client(&mut stream).await.unwrap(), client.map(|it| it.parse().unwrap()));
            assert_eq!(stream, b"hello");
        }
    }

    #[tokio::test]
    async fn a_header_that_is_cut_fails_and_a_damaged_one_causes_no_panic() {
        let mut random = StdRng::seed_from_u64(1);
        for (header, _) in HEADERS {
            for length in 0..header.len() {
                read_client(&mut &header[..length]).await.unwrap_err();
            }
            for _ in 0..10_000 {
                let mut damaged = header.repeat(3);
                (0..2).for_each(|_| damaged[random.random_range(0..header.len())] = random.random());
                _ = read_client(&mut &damaged[..]).await;
            }
        }
    }
}
