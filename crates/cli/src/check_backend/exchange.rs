//! One request and its reply, what an edge would make of that, and how it is shown.

use std::fmt;
use std::time::Instant;

use bstr::ByteSlice;
use bytes::Bytes;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue, StatusCode};
use larkwire_ledger::Mark;

const RESULT: &str = "larkwire-result";
const VOID: &str = "larkwire-void";
pub(super) const GRPC_STATUS: &str = "grpc-status";
const GRPC_NOT_FOUND: &[u8] = b"5";
const GRPC_UNAVAILABLE: &[u8] = b"14";
const SHOWN_BODY_BYTES: usize = 160;

/// The names under which a payment is forwarded once.
#[derive(Clone)]
pub(super) struct Attempt {
    pub(super) name: String,
    pub(super) payment: String,
    pub(super) key: String,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Pay,
    Settle,
}

#[derive(Clone)]
pub(super) struct Exchange {
    pub(super) role: Role,
    pub(super) attempt: Attempt,
    /// The method and the URL.
    pub(super) line: String,
    pub(super) sent: Instant,
    pub(super) ended: Instant,
    /// Or why none came whole.
    pub(super) reply: Result<Reply, String>,
}

#[derive(Clone)]
pub(super) struct Reply {
    pub(super) status: StatusCode,
    /// Headers, and gRPC's trailers.
    pub(super) fields: HeaderMap,
    pub(super) body: Bytes,
    pub(super) ends_by_close: bool,
}

/// What a reply says of the attempt that its request named.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Finding {
    /// It has run, and this is its response.
    Result,
    /// This is the response of another attempt.
    OtherResult,
    /// A success that names no attempt.
    BareSuccess,
    /// 409, or a status of gRPC that stands for it, with no result.
    Conflict,
    Void,
    NotFound,
    /// 503.
    Pending,
    Nothing,
}

/// Exchanges that show one fault, in the order in which they were sent.
pub(super) struct Transcript(Vec<Exchange>);

impl Attempt {
    /// The first attempt of a new payment.
    pub(super) fn first() -> Self {
        Self { name: random_name(), payment: random_name(), key: uuid::Uuid::new_v4().to_string() }
    }

    /// Another attempt of the same payment.
    pub(super) fn next(&self) -> Self {
        Self { name: random_name(), ..self.clone() }
    }
}

fn random_name() -> String {
    format!("{:032x}", rand::random::<u128>())
}

impl Role {
    /// The header that names the attempt.
    pub(super) fn header(self) -> &'static str {
        match self {
            Self::Pay => "larkwire-attempt",
            Self::Settle => "larkwire-settle",
        }
    }
}

impl Exchange {
    pub(super) fn finding(&self) -> Finding {
        let Ok(reply) = &self.reply else { return Finding::Nothing };
        let name = &self.attempt.name;
        let grpc_status = reply.fields.get(GRPC_STATUS).map(HeaderValue::as_bytes);
        let may_void = reply.status == StatusCode::NO_CONTENT || grpc_status == Some(b"0");
        match (reply.mark(RESULT) != Mark::Absent, reply.mark(VOID) != Mark::Absent) {
            (true, false) if reply.names(RESULT, name) => Finding::Result,
            (true, false) => Finding::OtherResult,
            (false, true) if may_void && reply.names(VOID, name) => Finding::Void,
            (_, true) => Finding::Nothing,
            (false, false) => match (reply.status, grpc_status) {
                (StatusCode::NOT_FOUND, _) | (_, Some(GRPC_NOT_FOUND)) => Finding::NotFound,
                (StatusCode::SERVICE_UNAVAILABLE, _) | (_, Some(GRPC_UNAVAILABLE)) => Finding::Pending,
                (status, None | Some(b"0")) if larkwire::semantics::is_success(status) => {
                    Finding::BareSuccess
                }
                // ALREADY_EXISTS, FAILED_PRECONDITION and ABORTED. A library gives none of these for a crash.
                (StatusCode::CONFLICT, _) | (_, Some(b"6" | b"9" | b"10")) => Finding::Conflict,
                _ => Finding::Nothing,
            },
        }
    }

    /// Whether a handler's reply shows that it has acted.
    pub(super) fn has_run(&self) -> bool {
        debug_assert!(self.role == Role::Pay);
        matches!(self.finding(), Finding::Result | Finding::BareSuccess)
    }

    /// Whether an edge could not tell its reply from one that was cut short. JSON shows its own end.
    pub(super) fn is_unframed(&self) -> bool {
        let Ok(reply) = &self.reply else { return false };
        let is_json = reply.fields.get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().contains_str("json"));
        reply.ends_by_close && !(is_json && reply.json().is_some())
    }

    /// Whether its reply is the response of `paid`, under that attempt's name.
    pub(super) fn replays(&self, paid: &Self) -> bool {
        let (Ok(own), Ok(first)) = (&self.reply, &paid.reply) else { return false };
        let is_same = |name| own.fields.get(name) == first.fields.get(name);
        own.names(RESULT, &paid.attempt.name)
            && own.mark(VOID) == Mark::Absent
            && own.status == first.status
            && is_same(GRPC_STATUS)
            && is_same(CONTENT_TYPE.as_str())
            && is_same(CONTENT_ENCODING.as_str())
            && own.has_content_of(first)
    }
}

impl Reply {
    fn names(&self, field: &str, attempt: &str) -> bool {
        self.mark(field) == Mark::parse([attempt.as_bytes()])
    }

    fn mark(&self, field: &str) -> Mark {
        Mark::parse(self.fields.get_all(field).iter().map(HeaderValue::as_bytes))
    }

    /// JSON that has been through a database may be spelled in another way.
    fn has_content_of(&self, other: &Self) -> bool {
        self.body == other.body || self.json().is_some_and(|own| Some(own) == other.json())
    }

    fn json(&self) -> Option<serde_json::Value> {
        serde_json::from_slice(&self.body).ok()
    }
}

impl Transcript {
    pub(super) fn new(exchanges: &[&Exchange]) -> Self {
        let mut exchanges = Vec::from_iter(exchanges.iter().copied().cloned());
        exchanges.sort_by_key(|exchange| exchange.sent);
        Self(exchanges)
    }
}

/// The sample's own headers and query are left out, since they may hold secrets.
impl fmt::Display for Transcript {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Exchange { role, attempt, line, sent, ended, reply } in &self.0 {
            let ms = |time: &Instant| time.duration_since(self.0[0].sent).as_secs_f64() * 1000.0;
            writeln!(f, "  {:8.1} ms > {line}", ms(sent))?;
            writeln!(f, "              > {}: {}", role.header(), attempt.name)?;
            writeln!(f, "              > larkwire-payment: {}", attempt.payment)?;
            let reply = match reply {
                Ok(reply) => reply,
                Err(cause) => {
                    writeln!(f, "  {:8.1} ms < no response: {cause}", ms(ended))?;
                    continue;
                }
            };
            writeln!(f, "  {:8.1} ms < {}", ms(ended), reply.status)?;
            for name in [RESULT, VOID, GRPC_STATUS, CONTENT_TYPE.as_str()] {
                for value in reply.fields.get_all(name) {
                    writeln!(f, "              < {name}: {}", value.as_bytes().escape_ascii())?;
                }
            }
            if !reply.body.is_empty() {
                let start = &reply.body[..reply.body.len().min(SHOWN_BODY_BYTES)];
                let more = if start.len() < reply.body.len() { "..." } else { "" };
                writeln!(f, "              < {}{more}", start.to_str_lossy().replace(char::is_control, " "))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grpcs_statuses_stand_for_those_of_http() {
        let attempt = Attempt::first();
        for (status, field, finding) in [
            ("0", Some(RESULT), Finding::Result),
            ("9", Some(RESULT), Finding::Result),
            ("0", Some(VOID), Finding::Void),
            ("13", Some(VOID), Finding::Nothing),
            ("0", None, Finding::BareSuccess),
            ("5", None, Finding::NotFound),
            ("14", None, Finding::Pending),
            ("10", None, Finding::Conflict),
            ("2", None, Finding::Nothing),
            ("13", None, Finding::Nothing),
        ] {
            let mut fields = HeaderMap::new();
            fields.insert(GRPC_STATUS, HeaderValue::from_static(status));
            if let Some(name) = field {
                fields.insert(name, attempt.name.parse().unwrap());
            }
            let reply =
                Ok(Reply { status: StatusCode::OK, fields, body: Bytes::new(), ends_by_close: false });
            let now = Instant::now();
            let attempt = attempt.clone();
            let exchange =
                Exchange { role: Role::Settle, attempt, line: String::new(), sent: now, ended: now, reply };
            assert_eq!(exchange.finding(), finding, "{status} {field:?}");
        }
    }
}
