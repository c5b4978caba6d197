//! An edge's ledger work and nothing else, for bench/ledger/run.py.
//!
//!     load LEDGER PAYMENTS_PER_SECOND SECONDS RESPONSE_BYTES
//!
//! It prints a line and waits for one before each of its two phases. The first pays at random times,
//! and prints when each payment was due and how long it took, in microseconds. The second checks every replay.

use std::error::Error;
use std::time::Duration;

use futures_util::future::try_join_all;
use larkwire_ledger::{Attempt, Caller, Decision, Key, Ledger, Options, Payment, Reclaim, Response, Status};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [location, rate, seconds, response_bytes] = &args[..] else {
        return Err("usage: load LEDGER PAYMENTS_PER_SECOND SECONDS RESPONSE_BYTES".into());
    };
    let (rate, seconds, response_bytes): (f64, f64, _) =
        (rate.parse()?, seconds.parse()?, response_bytes.parse()?);
    let ledger =
        Ledger::open(location, Options { timeout: Duration::from_secs(60), ..Options::default() }).await?;
    report("ready")?;

    let (start, mut payments) = (Instant::now(), JoinSet::new());
    let gap = || -(1.0 - rand::random::<f64>()).ln() / rate;
    for due in std::iter::successors(Some(gap()), |due| Some(due + gap())).take_while(|&due| due < seconds) {
        let (due, ledger) = (Duration::from_secs_f64(due), ledger.clone());
        sleep_until(start + due).await;
        payments.spawn(async move {
            let attempt = pay(&ledger, response_bytes).await?;
            Result::Ok((attempt, [due.as_micros(), (start.elapsed() - due).as_micros()]))
        });
    }
    let (attempts, times): (Vec<_>, Vec<_>) = payments.join_all().await.into_iter().collect::<Result<_>>()?;
    // A process that is done must not take the machine from those that are not.
    sleep_until(start + Duration::from_secs_f64(seconds + 1.0)).await;
    report(&format!("{times:?}"))?;

    // Tokio lets a task finish only a few futures at a turn, so polling all at once would take quadratic time.
    let mut statuses = Vec::new();
    for attempts in attempts.chunks(256) {
        statuses.extend(try_join_all(attempts.iter().map(|attempt| ledger.status(attempt))).await?);
    }
    let right = attempts.iter().map(|attempt| Status::Completed(receipt(attempt, response_bytes)));
    if right.eq(statuses) { Ok(()) } else { Err("a replay was wrong".into()) }
}

async fn pay(ledger: &Ledger, response_bytes: usize) -> Result<Attempt> {
    let attempt = Attempt {
        key: Key::new("api.larkspur.example", None, format!("{:036x}", rand::random::<u128>()).as_bytes())?,
        caller: Caller::new([("authorization", &[b't'; 700][..])], Some(&rand::random::<[u8; 22]>())),
        stamp: ledger.stamp(),
        reading: Vec::new(),
        key_may_be_older: false,
    };
    match ledger.claim(&attempt, &Payment::new("POST", "/v1/payments", &[b'x'; 200]), Reclaim::Never).await? {
        Decision::Claimed(claim) => claim.complete(&receipt(&attempt, response_bytes)).await?,
        Decision::Refused(status) => return Err(format!("a new key was {status:?}").into()),
    }
    Ok(attempt)
}

fn receipt(attempt: &Attempt, bytes: usize) -> Response {
    let headers = [("content-type", "application/json"), ("date", "Tue, 05 Jan 2027 12:00:00 GMT")];
    Response {
        status: 200,
        headers: headers.map(|(name, value)| (name.into(), value.into())).into(),
        body: attempt.key.text().iter().copied().cycle().take(bytes).collect(),
    }
}

/// Prints a line, and waits for one.
fn report(line: &str) -> std::io::Result<usize> {
    println!("{line}");
    std::io::stdin().read_line(&mut String::new())
}
