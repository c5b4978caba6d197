//! The two ends of the audit. They only act and record: `audit/rules.py` judges.

mod backend;
mod phones;
mod record;

use larkwire::BoxError;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), BoxError> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["backend", address, record, window] => backend::serve(address, record, window.parse()?).await,
        ["phones", root, edges] => phones::obey(root, edges).await,
        _ => Err("usage: larkwire-audit backend ADDRESS RECORD WINDOW | phones ROOT_PEM EDGE,EDGE".into()),
    }
}
