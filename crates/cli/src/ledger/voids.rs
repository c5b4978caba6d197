//! `larkwire ledger voids`: shows and lifts the bar that a success with no `larkwire-result` puts on a route's voids.

use anyhow::{Result, ensure};
use larkwire_ledger::operator::Operator;
use serde_json::json;

use super::Line;

const WHERE_NAMED: &str =
    "An edge's metric larkwire_voids_barred names each, such as pay.example.com/payments/ or /";

#[derive(clap::Args)]
pub(super) struct Args {
    /// Let edges believe this route's voids again. It states that every handler there keeps its rows now, and that
    /// each open claim that may have gone to one which did not has been resolved
    #[arg(long, value_name = "ROUTE")]
    allow: Option<String>,
}

pub(super) async fn run(args: Args, location: &str) -> Result<Vec<Line>> {
    let mut operator = Operator::open(location).await?;
    let mut text = String::new();
    let mut allowed = None;
    if let Some(route) = args.allow {
        let route = if route.ends_with('/') { route } else { route + "/" };
        if operator.allow_voids(&route).await? {
            text = format!("Edges believe the voids of {route} again. ");
            allowed = Some(route);
        } else {
            let others = operator.barred_routes().await?;
            ensure!(
                others == 0,
                "the voids of {route} are not barred. Barred routes: {others}. {WHERE_NAMED}"
            );
        }
    }
    let barred = operator.barred_routes().await?;
    text += &match barred {
        0 => "No route's voids are barred.".into(),
        _ => format!("Routes whose voids are barred: {barred}. {WHERE_NAMED}"),
    };
    Ok(vec![Line { json: json!({ "allowed": allowed, "barred_routes": barred }), text }])
}
