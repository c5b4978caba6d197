//! Requests for a gateway's routes that ask for an API key or a password, and for the files that it serves itself.

use std::rc::Rc;

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode};
use larkwire::Body;
use larkwire::payment::Verdict;

use super::url;
use crate::draw::{one_in, pick};
use crate::story;
use crate::world::call::{Call, Ending, Visit};
use crate::world::gateway::{CLOSED_FILE, LOCKS, OPEN_FILE, open_file};
use crate::world::phone::App;
use crate::world::world;

pub(super) async fn visit(app: App) {
    let subject = world().new_subject("member");
    let _open = world().open(&subject);
    if one_in(3) { fetch_a_file(&app, &subject).await } else { try_a_lock(&app, &subject).await }
}

async fn try_a_lock(app: &App, subject: &Rc<str>) {
    let lock = pick(&LOCKS);
    let is_right = one_in(2);
    let request = Request::builder().method(pick(&[Method::GET, Method::POST]));
    let request = request.uri(url(format_args!("{}/a", lock.path)));
    let request = request.header(lock.header, if is_right { lock.right } else { lock.wrong });
    let serve = move |visit: Visit| async move {
        check!(visit.call.subject, is_right, "call {} has passed with a wrong secret", visit.call.id);
        visit.call.run();
        story::count(format_args!("a member reaches {}", lock.path));
        visit.answer(Response::builder(), Bytes::new())
    };
    let call = Call::new(app, subject, request, Bytes::new(), serve);
    let is_denied = matches!(call.make(app).await, Ending::Refused(StatusCode::UNAUTHORIZED, _));
    check!(subject, !(is_right && is_denied), "call {} is denied with the right secret", call.id);
}

async fn fetch_a_file(app: &App, subject: &Rc<str>) {
    let path = if one_in(2) { OPEN_FILE } else { pick(&CLOSED_FILE) };
    note!(subject, "it asks for {path}");
    let request = Request::get(url(path)).body(Body::empty()).expect("the request is valid");
    let Ok(response) = app.client.send(request).await else { return };
    let status = response.status();
    if path != OPEN_FILE {
        check!(subject, !status.is_success(), "{path} is closed, and has got {status}");
    } else if !status.is_success() {
        let may_pass = Verdict::from_headers(response.headers()) == Some(Verdict::Unavailable);
        check!(subject, may_pass, "{path} is open, and has got {status}");
    } else if let Ok(body) = response.into_body().bytes(usize::MAX).await {
        check!(subject, body == open_file(), "{path} has come with other bytes than it has");
        story::count("a gateway's file arrives whole");
    }
}
