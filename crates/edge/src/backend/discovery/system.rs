//! The addresses of a name, as every other program on the machine finds them: by `getaddrinfo`.

use std::net::IpAddr;

use dns_lookup::{AddrInfoHints, LookupErrorKind, SockType, getaddrinfo};
use tokio::sync::{Semaphore, oneshot};

/// A look-up blocks its thread, and cannot be cancelled. Further ones wait their turn.
static THREADS: Semaphore = Semaphore::const_new(64);

pub(super) struct Host {
    pub(super) addresses: Vec<IpAddr>,
    /// The name that has them, after search domains and aliases.
    pub(super) canonical_name: Option<String>,
}

/// `None` if the name has no address. `earlier` is the canonical name of its last answer.
///
/// When a zone fails, the C library goes on to the next search domain, where the name may be a stranger's. So an
/// answer from another domain is a failure while the domain that answered before fails.
pub(super) async fn look_up(name: &str, earlier: Option<&str>) -> Result<Option<Host>, String> {
    let host = ask(name.to_owned()).await?;
    if let Some(earlier) = earlier
        && host.as_ref().is_none_or(|host| host.canonical_name.as_deref() != Some(earlier))
        && format!("{earlier}.").starts_with(&format!("{}.", name.to_ascii_lowercase()))
    {
        ask(format!("{earlier}.")).await?;
        // The zone may have recovered since the first question.
        return ask(name.to_owned()).await;
    }
    Ok(host)
}

/// Not on Tokio's blocking threads, since an edge that exits would wait for those.
async fn ask(name: String) -> Result<Option<Host>, String> {
    let turn = THREADS.acquire().await;
    let (reply, replied) = oneshot::channel();
    let work = move || {
        _ = reply.send(resolve(&name).map_err(|error| format!("addresses of {name}: {error}")));
        drop(turn);
    };
    std::thread::Builder::new().name("look-up".into()).spawn(work).map_err(|error| error.to_string())?;
    replied.await.map_err(|error| error.to_string())?
}

fn resolve(name: &str) -> std::io::Result<Option<Host>> {
    let hints = AddrInfoHints {
        flags: nix::libc::AI_CANONNAME,
        socktype: SockType::Stream.into(),
        ..AddrInfoHints::default()
    };
    let entries = match getaddrinfo(Some(name), None, Some(hints)) {
        Ok(entries) => entries.collect::<Result<Vec<_>, _>>()?,
        Err(error) => match error.kind() {
            LookupErrorKind::NoName | LookupErrorKind::NoData => return Ok(None),
            _ => return Err(error.into()),
        },
    };
    Ok(Some(Host {
        addresses: entries.iter().map(|entry| entry.sockaddr.ip()).collect(),
        canonical_name: entries
            .iter()
            .find_map(|entry| entry.canonname.as_deref())
            .map(str::to_ascii_lowercase),
    }))
}
