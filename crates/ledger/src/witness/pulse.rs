//! Tells a running edge's store from a copy of it, where that edge gives no testimony.
//!
//! Every edge moves its stores' clocks each second, and nobody moves a copy's.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::charter::Membership;
use crate::store::{self, IfMissing, Session};

const PAUSE: Duration = Duration::from_millis(100);
/// How long a store has to be reached, and to move its clock.
const PATIENCE: Duration = Duration::from_secs(10);

/// Fails unless an edge is seen at work on each shard that holds slots. Call it before this process opens the ledger,
/// which would move the clocks, and create a file that is missing.
pub(crate) async fn check_in_use(location: &str) -> Result<(), Error> {
    let locations = store::shard_locations(location)?;
    let pulses = join_all(locations.iter().map(|location| feel(location))).await;
    let charters = pulses.iter().flatten().map(|member| &member.charter);
    let charter = charters.max_by_key(|charter| charter.version);
    for (shard, pulse) in pulses.iter().enumerate() {
        let may_have_slots = match charter {
            Some(charter) => charter.shards.get(shard).is_some_and(|seat| seat.has_slots),
            None => true,
        };
        if may_have_slots && let Err(cause) = pulse {
            return Err(Error::Refuted(format!(
                "no edge is seen at work on {} ({cause}), so this one cannot check that it has the running edge's \
                 ledger, and a payment could run on both; name that ledger and try while it is up, or stop that edge first",
                store::name(locations[shard])?
            )));
        }
    }
    Ok(())
}

/// Gives the membership of a store whose clock has moved, or else says what was seen.
async fn feel(location: &str) -> Result<Arc<Membership>, String> {
    let mut cause = "it does not answer".to_owned();
    let watch = async {
        let mut session = Session::new(location, IfMissing::Fail).map_err(|error| error.to_string())?;
        let mut first = None;
        loop {
            match session.commit(&[]).await {
                Ok((seen, _)) => {
                    let member = seen.membership.ok_or("it has not joined a ledger")?;
                    if *first.get_or_insert(seen.view.clock) != seen.view.clock {
                        return Ok(member);
                    }
                    cause = "it is idle, as a copy would be".into();
                }
                Err(error @ Error::Unavailable(_)) => {
                    // Another store may answer next.
                    session.forget();
                    first = None;
                    cause = error.to_string();
                }
                Err(error) => return Err(error.to_string()),
            }
            sleep(PAUSE).await;
        }
    };
    let outcome = timeout(PATIENCE, watch).await;
    outcome.unwrap_or(Err(cause))
}
