//! A read that has come before the end of its handshake, and so may be a copy (RFC 8470).

use larkwire_h3::Field;
use larkwire_server::{EarlyData, RequestHead};

use super::finish::{Shelf, Turn};

const EARLY_DATA: &str = "early-data";

/// Tries the read at once, with the mark, if by its route it `may_run_twice`. Otherwise, or if its backend finds it too
/// early, it goes as an ordinary request once the handshake has ended.
pub(super) async fn serve<A: Future>(
    proxy: impl Fn(RequestHead, Turn) -> A,
    head: RequestHead,
    early: EarlyData,
    may_run_twice: bool,
) -> A::Output {
    let mut turn = Turn::Only;
    if may_run_twice {
        let mut marked = head.clone();
        let shelf = Shelf::default();
        // Our handshake says nothing of an earlier hop's (section 5.2).
        let first = if mark(&mut marked) { Turn::Only } else { Turn::Early(shelf.clone()) };
        let response = proxy(marked, first).await;
        let Some(visit) = shelf.take() else { return response };
        turn = Turn::Repeat(visit);
    }
    early.handshake().await;
    proxy(head, turn).await
}

/// Says whether the request had the mark already.
fn mark(head: &mut RequestHead) -> bool {
    let fields = &mut head.fields;
    let was_marked = fields.iter().any(|field| field.name == EARLY_DATA);
    fields.retain(|field| field.name != EARLY_DATA);
    fields.push(Field::new(EARLY_DATA, "1"));
    was_marked
}
