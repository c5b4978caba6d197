//! Puts one question to one name server.
//!
//! It is first put as the C library puts it, over UDP and without EDNS, which every server understands.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::select_ok;
use hickory_resolver::proto::op::{Edns, Message, MessageType, Query, ResponseCode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::{Instant, sleep, timeout_at};

const RESEND_EVERY: Duration = Duration::from_secs(1);
/// A server that is silent over UDP for this long is asked over TCP too.
const UDP_ALONE: Duration = Duration::from_secs(2);
const EDNS_BYTES: u16 = 4096;
/// In a message's third byte (RFC 1035 section 4.1.1).
const TRUNCATED: u8 = 2;

/// Waits for as long as the server is silent, so the caller sets the limit.
pub(super) async fn ask(server: SocketAddr, question: &Query) -> io::Result<Message> {
    let mut message = Message::query();
    message.metadata.recursion_desired = true;
    message.queries.push(question.clone());
    let late = async {
        sleep(UDP_ALONE).await;
        over_tcp(server, &message).await
    };
    let first = tokio::select! {
        biased;
        first = over_udp(server, &message) => first,
        Ok(reply) = late => return Ok(reply),
    };
    match first {
        Ok(Some(reply)) => Ok(reply),
        Ok(None) => ask_for_more(server, &message).await,
        Err(error) => over_tcp(server, &message).await.or(Err(error)),
    }
}

/// For an answer of over 512 bytes. A firewall may let only one of the two ways pass.
async fn ask_for_more(server: SocketAddr, message: &Message) -> io::Result<Message> {
    let mut extended = message.clone();
    extended.edns.insert(Edns::new()).set_max_payload(EDNS_BYTES);
    let with_edns = pin!(async {
        match over_udp(server, &extended).await? {
            Some(reply) if reply.metadata.response_code == ResponseCode::NoError => Ok(reply),
            _ => Err(io::Error::other("the answer is too long for UDP, and TCP fails")),
        }
    });
    let with_tcp = pin!(over_tcp(server, message));
    Ok(select_ok([with_tcp.left_future(), with_edns.right_future()]).await?.0)
}

/// `None` is a reply that was cut short, perhaps in mid-record.
async fn over_udp(server: SocketAddr, message: &Message) -> io::Result<Option<Message>> {
    let anywhere = if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind(SocketAddr::new(anywhere, 0)).await?;
    socket.connect(server).await?;
    let sent = message.to_vec().map_err(io::Error::other)?;
    let mut room = vec![0; usize::from(EDNS_BYTES)];
    loop {
        socket.send(&sent).await?;
        let resend_at = Instant::now() + RESEND_EVERY;
        while let Ok(length) = timeout_at(resend_at, socket.recv(&mut room)).await {
            let packet = &room[..length?];
            if packet.starts_with(&sent[..2]) && packet.get(2).is_some_and(|flags| flags & TRUNCATED != 0) {
                return Ok(None);
            }
            if let Some(reply) = reply_to(message, packet) {
                return Ok(Some(reply));
            }
        }
    }
}

async fn over_tcp(server: SocketAddr, message: &Message) -> io::Result<Message> {
    let sent = message.to_vec().map_err(io::Error::other)?;
    let mut tcp = TcpStream::connect(server).await?;
    tcp.write_all(&[&(sent.len() as u16).to_be_bytes(), &sent[..]].concat()).await?;
    let mut packet = vec![0; tcp.read_u16().await?.into()];
    tcp.read_exact(&mut packet).await?;
    reply_to(message, &packet).ok_or_else(|| io::Error::other("its reply is not to the question"))
}

/// RFC 5452 section 9.1. A server that could not read a question need not repeat it.
fn reply_to(message: &Message, packet: &[u8]) -> Option<Message> {
    let reply = Message::from_vec(packet).ok()?;
    let is_failure = !matches!(reply.metadata.response_code, ResponseCode::NoError | ResponseCode::NXDomain);
    let is_ours = reply.metadata.id == message.metadata.id
        && reply.metadata.message_type == MessageType::Response
        && (reply.queries == message.queries || is_failure && reply.queries.is_empty());
    is_ours.then_some(reply)
}
