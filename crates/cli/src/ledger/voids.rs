//! `larkwire ledger voids`: counts the routes whose voids are barred, and allows a route's voids.

use anyhow::{Result, ensure};
use larkwire_ledger::operator::Operator;
use serde_json::json;

use super::Line;

const WHERE_NAMED: &str =
    "An edge's metric larkwire_voids_barred names each, such as pay.example.com/payments/ or /";

#[derive(clap::Args)]
pub(super) struct Args {
    /// Lift this route's bar, and let edges believe its voids with no proof. It states that every handler there keeps its rows now, and that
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
        // The ledger has no list of routes, and while one is barred, another name is most likely a slip.
        let barred = operator.barred_routes().await?;
        ensure!(
            barred == 0 || operator.are_voids_barred(&route).await?,
            "the voids of {route} are not barred. Barred routes: {barred}. {WHERE_NAMED}. Lift those bars before you \
             allow another route"
        );
        text = match operator.allow_voids(&route).await? {
            true => format!("Edges believe the voids of {route} again. "),
            false => format!("The voids of {route} were not barred, and now need no proof. "),
        };
        allowed = Some(route);
    }
    let barred = operator.barred_routes().await?;
    text += &match barred {
        0 => "No route's voids are barred.".into(),
        _ => format!("Routes whose voids are barred: {barred}. {WHERE_NAMED}"),
    };
    Ok(vec![Line { json: json!({ "allowed": allowed, "barred_routes": barred }), text }])
}
