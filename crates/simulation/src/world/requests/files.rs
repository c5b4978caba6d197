//! Uploads from files, which are sent again at any size, and which may change meanwhile.
//!
//! A backend checks that each body is the [`Call`]'s. So a file that is joined from two versions, or cut short, is found.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

use http::{Request, Response};
use larkwire::client::{REPLAY_LIMIT, SafeToRunLate};
use larkwire::{Body, ErrorKind};
use tokio::time::sleep;

use super::{perhaps_cancelled, url};
use crate::draw::{self, below, one_in, pick, spell};
use crate::story;
use crate::world::call::{Call, Ending, Visit};
use crate::world::phone::App;
use crate::world::world;

/// What happens to a file while it is sent.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    None,
    Removal,
    /// Its first and last bytes change.
    Edit,
    Truncation,
}

pub(super) async fn upload(app: App) {
    // They are heavy.
    if !one_in(4) {
        return;
    }
    let subject = world().new_subject("file");
    let _open = world().open(&subject);
    let content = draw::bytes(REPLAY_LIMIT + 1 + below(REPLAY_LIMIT * 3 / 2));
    let path = subject.replace(' ', "-");
    let Ok((file, body)) = store(&path, &content) else { return note!(subject, "the disk is full") };
    let mut request = Request::put(url(format_args!("/photos/{}", below(50))));
    if !one_in(4) {
        request = request.extension(SafeToRunLate);
    }
    let call = Call::new(&app, &subject, request, content.clone(), serve);

    let mishap = pick(&[Mishap::None, Mishap::None, Mishap::Removal, Mishap::Edit, Mishap::Truncation]);
    let meddling = async {
        sleep(spell(3000)).await;
        note!(subject, "the file's mishap: {mishap:?}");
        // A full disk may refuse an edit, which leaves the file as it was or in part changed.
        _ = match mishap {
            Mishap::None => Ok(()),
            Mishap::Removal => fs::remove_file(&path),
            Mishap::Edit => [0, content.len() - 1]
                .into_iter()
                .try_for_each(|at| file.write_all_at(&[!content[at]], at as u64)),
            Mishap::Truncation => file.set_len(below(content.len()) as u64),
        };
        if matches!(mishap, Mishap::Edit | Mishap::Truncation) {
            file.set_modified(SystemTime::now() + Duration::from_secs(1)).expect("the file is open");
        }
    };
    let sending = perhaps_cancelled(&subject, async {
        let result = app.client.send(call.to_send().map(|_| body)).await;
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::Body) {
            story::count("a file's change fails its upload");
            let has_changed = matches!(mishap, Mishap::Edit | Mishap::Truncation);
            check!(subject, has_changed, "call {} blames a file that has not changed", call.id);
        }
        call.end(result).await
    });
    let (ending, ()) = tokio::join!(biased; sending, meddling);
    if matches!(ending, Some(Ending::Answered(_))) && call.record().attempts.len() > 1 {
        story::count("a file arrives whole after several attempts");
    }
    _ = fs::remove_file(&path);
}

/// The kernel dates a file by the real clock, so it is given a time of the simulation's.
fn store(path: &str, content: &[u8]) -> io::Result<(File, Body)> {
    let file = File::create(path)?;
    file.write_all_at(content, 0)?;
    file.set_modified(SystemTime::now() - Duration::from_secs(pick(&[0, 3600])))?;
    Ok((file, Body::from_file(path)?))
}

async fn serve(visit: Visit) -> Response<Body> {
    visit.act(spell(500), |_| {}).await
}
