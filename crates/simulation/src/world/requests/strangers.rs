//! Requests with no token, with one that another issuer has signed, or for a path that is fenced off. None may pass.

use std::time::Duration;

use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::{Method, Request, Response};
use larkwire::Body;
use larkwire::client::Keyed;

use super::url;
use crate::draw::{one_in, pick};
use crate::story;
use crate::world::call::{Call, Ending, Visit};
use crate::world::phone::App;
use crate::world::settings::PER_USER_HOST;
use crate::world::users::Issuer;
use crate::world::{gateway, world};

pub(super) async fn intrude(app: App) {
    let subject = world().new_subject("stranger");
    let _open = world().open(&subject);
    let request = if world().settings.has_steps && one_in(2) {
        Request::builder().method(pick(&[Method::GET, Method::POST])).uri(url(pick(&gateway::FENCED)))
    } else if world().settings.checks_users && one_in(2) {
        Request::builder().method(pick(&[Method::GET, Method::PUT, Method::POST])).uri(url("/tiles/1.png"))
    } else {
        Request::post(format!("https://{PER_USER_HOST}/payments")).extension(Keyed)
    };
    let call = Call::new(&app, &subject, request, Bytes::new(), serve);
    let mut request = call.to_send();
    request.headers_mut().remove(AUTHORIZATION);
    if one_in(2) {
        let forged = Issuer::new().log_in(&app.phone.user, Duration::from_secs(3600)).authorization;
        request.headers_mut().insert(AUTHORIZATION, forged.parse().expect("it is a value"));
    }
    let ending = call.end(app.client.send(request).await).await;
    check!(subject, !matches!(ending, Ending::Answered(_)), "call {} has been answered", call.id);
}

async fn serve(visit: Visit) -> Response<Body> {
    story::fail(&visit.call.subject, "it has reached a backend")
}
