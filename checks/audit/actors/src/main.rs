//! The two ends of the audit. They only act and record: `checks/audit/rules.py` judges.

mod attempts;
mod backend;
mod files;
mod mailbox;
mod networks;
mod phones;
mod record;

use std::time::Duration;

use larkwire::BoxError;
use larkwire::proto::Config;

const USAGE: &str = "usage: larkwire-audit backend ADDRESS RECORD WINDOW [ATTEMPTS] | phones ROOT_PEM EDGE,EDGE \
    | patient-phones ROOT_PEM EDGE,EDGE [CELLULAR_PORT]";

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), BoxError> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["backend", address, record, window] => backend::serve(address, record, window.parse()?, None).await,
        ["backend", address, record, window, folder] => {
            backend::serve(address, record, window.parse()?, Some(attempts::Attempts(folder.into()))).await
        }
        ["phones", root, edges] => phones::obey(root, edges, Duration::from_secs(10), |_| {}).await,
        ["patient-phones", root, edges] => {
            phones::obey(root, edges, Config::client().silence_limit, |_| {}).await
        }
        ["patient-phones", root, edges, cellular_port] => {
            let port = cellular_port.parse()?;
            let equip = |client: &larkwire::Client| client.set_networks(networks::both(port));
            phones::obey(root, edges, Config::client().silence_limit, equip).await
        }
        _ => Err(USAGE.into()),
    }
}
