//! Payments that an app leaves to its outbox, which is a real folder and outlives the app.

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use bytes::Bytes;
use futures_util::FutureExt;
use http::header::AUTHORIZATION;
use http::request::Parts;
use http::{HeaderMap, HeaderName, Request};
use larkwire::client::outbox::{Expires, Fate, Outbox, OutboxError, Report};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{Purchase, till};
use crate::draw::{one_in, spell, up_to};
use crate::world::call::{Call, number};
use crate::world::phone::{App, Phone};
use crate::world::requests::perhaps_cancelled;
use crate::world::users::Login;
use crate::world::{Open, is_stormy, world};
use crate::{kernel, story};

const ENTRY: &str = "x-entry";
const PASS: &str = "x-pass";

pub(super) struct Records {
    folder: PathBuf,
    entries: RefCell<Vec<Rc<Entry>>>,
    /// The login of each time that an outbox was sent, and when that began.
    passes: RefCell<Vec<(Login, Duration)>>,
    added: Notify,
}

struct Entry {
    purchase: Rc<Purchase>,
    request: Request<Bytes>,
    /// It is an earlier user's of the phone, who never logs in again.
    is_foreign: bool,
    /// When `enqueue` returned. If the app was killed first, it may or may not be stored.
    stored_at: Cell<Option<Duration>>,
    is_reported: Cell<bool>,
    open: RefCell<Option<Open>>,
}

impl Default for Records {
    fn default() -> Self {
        let folder = std::env::current_dir().expect("the run has a folder").join("outboxes");
        Self { folder, entries: RefCell::default(), passes: RefCell::default(), added: Notify::new() }
    }
}

fn records() -> &'static Records {
    &world().records.payments.outbox
}

fn outbox_of(phone: &Phone, account: &str) -> Outbox {
    Outbox::new(records().folder.join(phone.index.to_string()), Some(account))
}

pub(crate) async fn enqueue(app: App) {
    let purchase = Purchase::new(&app, false, false);
    let _storing = purchase.open.take();
    let mut request = Request::post(format!("https://{}/payments", purchase.host));
    request = request.header(ENTRY, records().entries.borrow().len());
    if one_in(4) {
        request = request.extension(Expires(SystemTime::now() + spell(30_000)));
    }
    let entry = Rc::new(Entry {
        request: request.body(purchase.body.clone()).expect("the request is valid"),
        purchase,
        is_foreign: one_in(8),
        stored_at: None.into(),
        is_reported: false.into(),
        open: None.into(),
    });
    records().entries.borrow_mut().push(entry.clone());
    let subject = &entry.purchase.subject;
    let account = if entry.is_foreign { "an earlier user" } else { &app.phone.user };
    match outbox_of(app.phone, account).enqueue(entry.request.clone()).await {
        Ok(id) => {
            note!(subject, "it is in the outbox of {account}, as {id}");
            entry.stored_at.set(Some(kernel::elapsed()));
            if !entry.is_foreign && !entry.is_reported.get() {
                entry.open.replace(Some(world().open(subject)));
            }
            records().added.notify_waiters();
        }
        Err(OutboxError::Storage { .. }) => entry.must_never_run("the disk is full"),
        Err(error) => story::fail(subject, format_args!("it cannot be stored: {error}")),
    }
}

/// Sends the outbox whenever it may have an entry, for as long as the app runs.
pub(crate) async fn keep_sending(app: App) {
    loop {
        let added = records().added.notified();
        let is_due =
            |entry: &Rc<Entry>| entry.purchase.phone == app.phone.index && entry.open.borrow().is_some();
        if !records().entries.borrow().iter().any(is_due) {
            added.await;
            continue;
        }
        match perhaps_cancelled(story::WORLD, send(&app)).await {
            Some(Ok(())) | None => {}
            Some(Err(OutboxError::Stuck { id, cause })) => {
                note!(story::WORLD, "entry {id} of phone-{} stays: {cause}", app.phone.index);
                app.log_in();
            }
            Some(Err(OutboxError::Storage { .. })) => story::count("an outbox waits for room"),
            Some(Err(error)) => story::fail(story::WORLD, format_args!("an outbox cannot be sent: {error}")),
        }
        sleep(Duration::from_millis(200) + up_to(4000)).await;
    }
}

async fn send(app: &App) -> Result<(), OutboxError> {
    let login = app.login();
    let pass = records().passes.borrow().len();
    let token = login.authorization.parse().expect("it is a value");
    let headers =
        HeaderMap::from_iter([(AUTHORIZATION, token), (HeaderName::from_static(PASS), pass.into())]);
    records().passes.borrow_mut().push((login, kernel::elapsed()));
    let backup = records().folder.join(format!("backup-{pass}"));
    let has_backup = one_in(4) && copy(&records().folder.join(app.phone.index.to_string()), &backup).is_ok();
    let mut sender = outbox_of(app.phone, &app.phone.user).send(&app.client, headers.clone()).await?;
    while let Some(report) = sender.next().await? {
        check_report(report);
        if one_in(5) && is_stormy() {
            sleep(spell(3000)).await;
        }
    }
    if has_backup {
        // The till sees to it that nothing runs again.
        let mut restored = Outbox::new(backup, Some(&app.phone.user)).send(&app.client, headers).await?;
        while restored.next().await?.is_some() {
            story::count("a restored outbox reports an entry");
        }
    }
    Ok(())
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_file() {
        return fs::write(to, fs::read(from)?);
    }
    fs::create_dir_all(to)?;
    let mut names = fs::read_dir(from)?.map(|file| Ok(file?.file_name())).collect::<io::Result<Vec<_>>>()?;
    names.sort();
    names.iter().try_for_each(|name| copy(&from.join(name), &to.join(name)))
}

fn check_report(Report { id, request, fate, .. }: Report) {
    let Some(request) = request else { story::fail(story::WORLD, format_args!("entry {id} is damaged")) };
    let entry = entry_with(request.headers()).expect("every entry has its number");
    let Purchase { subject, charge, made, .. } = &*entry.purchase;
    let may_expire = entry.request.extensions().get::<Expires>().is_some();
    match fate {
        Fate::Answered(response) => {
            let answer =
                number(response.headers(), "x-answer").map(|it| world().answers.borrow()[it].clone());
            let is_its_own = answer.is_some_and(|answer| {
                let is_charge = charge.borrow().as_ref().is_none_or(|charge| charge.id == answer.id);
                answer.call.subject == *subject && answer.response.body() == response.body() && is_charge
            });
            check!(subject, is_its_own, "its report has a result that is not its own: {response:?}");
            entry.end("it has its result");
        }
        Fate::Completed { .. } => {
            let has_result = world().answers.borrow().iter().any(|answer| answer.call.subject == *subject);
            check!(subject, has_result, "it is reported to have run, and no backend has answered it");
            entry.end("it ran, and its receipt is not to be had");
        }
        Fate::Expired if may_expire => entry.must_never_run("it has expired"),
        Fate::Unknown { reason, .. } => {
            let may_be_forgotten = *made < world().ledger.lost_until.get()
                || kernel::elapsed() - *made > world().settings.key_retention / 2;
            check!(subject, may_expire || may_be_forgotten, "it is given up as unknown: {reason}");
            entry.end("its outcome stays unknown");
        }
        fate => story::fail(subject, format_args!("it is reported as {fate:?}")),
    }
}

impl Entry {
    fn must_never_run(&self, why: &str) {
        check!(self.purchase.subject, self.purchase.charge.borrow().is_none(), "it has run, although {why}");
        self.purchase.given_up_at.set(Some(Duration::MAX));
        self.end(why);
    }

    fn end(&self, how: &str) {
        note!(self.purchase.subject, "it is over: {how}");
        story::count(format_args!("an outbox's entry is over: {how}"));
        self.is_reported.set(true);
        self.open.take();
    }
}

fn entry_with(headers: &HeaderMap) -> Option<Rc<Entry>> {
    Some(records().entries.borrow()[number(headers, ENTRY)?].clone())
}

/// The call that an entry has come to a backend in. The app made none, since its outbox did the sending.
pub(crate) fn arriving(head: &Parts) -> Option<Rc<Call>> {
    let entry = entry_with(&head.headers)?;
    let purchase = entry.purchase.clone();
    let subject = purchase.subject.clone();
    check!(subject, !entry.is_foreign, "it has been sent under another account");
    for earlier in records().entries.borrow().iter().filter(|it| it.purchase.phone == purchase.phone) {
        let is_ahead = !earlier.is_foreign && earlier.stored_at.get().is_some_and(|at| at < purchase.made);
        check!(
            subject,
            !is_ahead || earlier.is_reported.get(),
            "it has overtaken {}",
            earlier.purchase.subject
        );
    }
    let pass = number(&head.headers, PASS).expect("a sender adds its headers");
    let (login, began) = records().passes.borrow()[pass].clone();
    check!(subject, head.headers[AUTHORIZATION] == *login.authorization, "it has come with another token");
    let call = Rc::new(Call {
        id: world().calls.borrow().len(),
        subject,
        phone: purchase.phone,
        login,
        began,
        request: entry.request.clone(),
        handler: Box::new(move |visit| till::serve(purchase.clone(), visit).boxed_local()),
        runs: 0.into(),
        is_disowned: false.into(),
        recorder: larkwire::client::Recorder::default(),
    });
    world().calls.borrow_mut().push(call.clone());
    Some(call)
}
