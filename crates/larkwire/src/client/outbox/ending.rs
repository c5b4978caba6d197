//! Reads how one call for an entry has ended.

use bytes::Bytes;
use http::{HeaderMap, Response, StatusCode};
use http_body_util::{BodyExt, LengthLimitError, Limited};

use super::MAX_BODY_BYTES;
use super::rules::{Call, Heard};
use crate::client::HandleUnused;
use crate::payment::Verdict;
use crate::{Body, BoxError, Error, ErrorKind, Outcome, semantics};

/// How much of a refusal's body is kept.
const REFUSAL_BYTES: usize = 64 << 10;

pub(super) enum Ending {
    Result(Response<Bytes>),
    /// With the body of the edge's answer, if there was one.
    Failure {
        heard: Heard,
        body: Bytes,
        error: Error,
    },
}

impl Ending {
    pub(super) fn failure(heard: Heard, error: Error) -> Self {
        let body = error.refusal().map(|(_, body)| body.clone()).unwrap_or_default();
        Self::Failure { heard, body, error }
    }

    pub(super) fn of_error(error: Error) -> Self {
        let Some(((headers, _), status)) = error.refusal().zip(error.status()) else {
            return Self::failure(Heard::Nothing, error);
        };
        let status = meaning(status, headers);
        let heard = Verdict::from_headers(headers).map_or(Heard::Nothing, |it| Heard::Verdict(it, status));
        Self::failure(heard, error.with_status(status))
    }

    pub(super) async fn of_response(response: Response<Body>, call: Call) -> Self {
        match Verdict::from_headers(response.headers()) {
            // A proxy may have answered a question, which no backend does.
            None if call.is_question() => {
                let status = response.status();
                in_doubt(status, format!("its status was asked for, and the answer was {status}"))
            }
            None | Some(Verdict::Replayed) => Self::of_result(response).await,
            Some(verdict) => Self::of_verdict(response, verdict).await,
        }
    }

    async fn of_result(response: Response<Body>) -> Self {
        let (mut head, body) = response.into_parts();
        let body = read_whole(body, MAX_BODY_BYTES, &mut head.headers).await;
        let status = meaning(head.status, &head.headers);
        match body {
            // It says nothing of the entry, which its app would take for done.
            _ if status == StatusCode::UNAUTHORIZED => in_doubt(
                status,
                "its token was refused, and the edge has stored that as its result: list 401 in the route's \
                 `refused_statuses`, then remove the entry and store it again"
                    .into(),
            ),
            Ok(body) => Self::Result(Response::from_parts(head, body)),
            Err(error) if error.is::<LengthLimitError>() => {
                let error = Error::new(Outcome::OutcomeUnknown, ErrorKind::TooLarge, error);
                let error = if status.is_success() { error } else { error.with_status(status) };
                Self::failure(Heard::Verdict(Verdict::Completed, status), error)
            }
            Err(error) => {
                Self::failure(Heard::Nothing, Error::from_body(error).with_outcome(Outcome::OutcomeUnknown))
            }
        }
    }

    async fn of_verdict(response: Response<Body>, verdict: Verdict) -> Self {
        let (mut head, body) = response.into_parts();
        let is_unused = head.extensions.get::<HandleUnused>().is_some();
        let outcome = if is_unused { Outcome::NotProcessed } else { Outcome::OutcomeUnknown };
        let body = read_whole(body, REFUSAL_BYTES, &mut head.headers).await.unwrap_or_default();
        let status = meaning(head.status, &head.headers);
        let cause = match verdict {
            Verdict::Absent => {
                "it has expired or is a copy; it had not run when the edge was asked, but an attempt \
                                has left"
                    .into()
            }
            _ => {
                let words = body[..body.len().min(300)].trim_ascii().escape_ascii();
                format!("the edge answered {status}, with the verdict `{}`: {words}", verdict.as_str())
            }
        };
        let error = Error::new(outcome, ErrorKind::Rejected, cause).with_status(status);
        Self::Failure { heard: Heard::Verdict(verdict, status), body, error }
    }
}

fn in_doubt(status: StatusCode, cause: String) -> Ending {
    let error = Error::new(Outcome::OutcomeUnknown, ErrorKind::Rejected, cause);
    Ending::failure(Heard::Nothing, error.with_status(status))
}

/// Adds its trailers to `headers`.
async fn read_whole(body: Body, limit: usize, headers: &mut HeaderMap) -> Result<Bytes, BoxError> {
    let whole = Limited::new(body, limit).collect().await?;
    for (name, value) in whole.trailers().into_iter().flatten() {
        headers.try_append(name, value.clone())?;
    }
    Ok(whole.to_bytes())
}

/// In gRPC every answer is a 200. This gives the HTTP status that means what its `grpc-status` does.
fn meaning(status: StatusCode, fields: &HeaderMap) -> StatusCode {
    let code = fields.get_all("grpc-status").iter().next_back();
    let (StatusCode::OK, Some(code)) = (status, code) else { return status };
    match semantics::number(code) {
        Some(0) => StatusCode::OK,
        // INVALID_ARGUMENT, FAILED_PRECONDITION and OUT_OF_RANGE
        Some(3 | 9 | 11) => StatusCode::BAD_REQUEST,
        Some(5) => StatusCode::NOT_FOUND,
        Some(6) => StatusCode::CONFLICT,
        Some(7) => StatusCode::FORBIDDEN,
        Some(8) => StatusCode::TOO_MANY_REQUESTS,
        Some(16) => StatusCode::UNAUTHORIZED,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
