//! What a write's end depends on, in either form of a response: a payment's has a `HeaderMap`, and no other does.

use http::{Response, StatusCode};
use larkwire_runtime::Body;

pub(crate) trait Answered {
    fn status(&self) -> StatusCode;

    fn body_mut(&mut self) -> &mut Body;

    /// Has `follow` wrap its body, unless all of that is in memory.
    fn follow_body(&mut self, follow: impl FnOnce(Body) -> Body) {
        let body = self.body_mut();
        if body.as_bytes().is_none() {
            *body = follow(std::mem::take(body));
        }
    }
}

impl Answered for Response<Body> {
    fn status(&self) -> StatusCode {
        self.status()
    }

    fn body_mut(&mut self) -> &mut Body {
        self.body_mut()
    }
}
