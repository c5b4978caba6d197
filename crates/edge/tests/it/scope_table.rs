//! What the rules for scopes must keep, for every release that wrote a record and every change of `user`.

use larkwire::Body;
use larkwire::payment::Verdict::{self, Absent, Completed, Replayed, Taken};
use larkwire_ledger::Release;

use crate::scope_changes::{EMAIL, Issuer, SUB, paying_backend, question, to};
use crate::support::{KEY, SECRET, Site, payment, with};
use crate::upgrade::rewrite_as;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Who {
    SameToken,
    FreshTokenAndSecret,
    FreshToken,
    Stranger,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum What {
    Retry,
    Question,
    QuestionAtAnotherPath,
}

/// The verdicts that are true of a payment that ran under the `user` of `before`, and give away nothing.
fn allowed([before, after]: [&str; 2], who: Who, what: What) -> &'static [Option<Verdict>] {
    let has_users = !before.is_empty() && !after.is_empty();
    match (who, what) {
        (Who::Stranger, What::Retry) if has_users => &[None],
        (Who::Stranger, _) if has_users => &[Some(Absent)],
        (Who::Stranger, What::Retry) if before.is_empty() => &[Some(Taken)],
        (Who::Stranger, What::Retry) => &[Some(Taken), None],
        (Who::Stranger, _) => &[Some(Taken), Some(Absent)],
        (Who::FreshToken, _) => &[Some(Taken)],
        (Who::FreshTokenAndSecret, _) | (Who::SameToken, What::Retry) => &[Some(Replayed)],
        (Who::SameToken, _) if before != after => &[Some(Replayed), Some(Completed), Some(Taken)],
        (Who::SameToken, _) if has_users => &[Some(Replayed)],
        (Who::SameToken, _) => &[Some(Completed)],
    }
}

#[tokio::test]
async fn a_payment_that_ran_is_never_new_to_its_owner_nor_shown_to_a_stranger() {
    let (issuer, backend, users) = (Issuer::new(), paying_backend(), ["", SUB, EMAIL]);
    let token_of =
        |subject| issuer.payment_of(subject).headers()["authorization"].to_str().unwrap().to_owned();
    let [first, fresh, bobs] = ["7", "7", "8"].map(token_of);
    let under = |after: usize, token: &str| -> http::Request<Body> {
        with(payment(), &[("idempotency-key", &format!("{KEY}-{after}")), ("authorization", token)])
    };
    let releases = [None, Some(Release::Second), Some(Release::First)];
    for (release, before) in releases.into_iter().flat_map(|release| users.map(|user| (release, user))) {
        let site = Site::start(&issuer.route(&backend, before)).await;
        for index in 0..users.len() {
            assert_eq!(site.ask(with(under(index, &first), &[SECRET])).await.gist(), (200, None));
        }
        release.into_iter().for_each(|release| rewrite_as(release, &site, |row| !row.is_copy));
        for (index, after) in users.into_iter().enumerate() {
            let restarted = site.sibling(&issuer.route(&backend, after)).await;
            // The stranger's payment may run, so it comes last.
            for who in [Who::SameToken, Who::FreshTokenAndSecret, Who::FreshToken, Who::Stranger] {
                for what in [What::Question, What::QuestionAtAnotherPath, What::Retry] {
                    let request = match who {
                        Who::SameToken => under(index, &first),
                        Who::FreshTokenAndSecret => with(under(index, &fresh), &[SECRET]),
                        Who::FreshToken => under(index, &fresh),
                        Who::Stranger => under(index, &bobs),
                    };
                    let request = match what {
                        What::Retry => request,
                        What::Question => question(request),
                        What::QuestionAtAnotherPath => question(to("/", request)),
                    };
                    let verdict = restarted.ask(request).await.verdict;
                    assert!(
                        allowed([before, after], who, what).contains(&verdict),
                        "{verdict:?} for {who:?}'s {what:?}: {release:?} ran it with {before:?}, now {after:?}"
                    );
                }
            }
        }
    }
}
