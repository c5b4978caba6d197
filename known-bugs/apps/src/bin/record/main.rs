//! `record relay` is a lossy network on a TUN device, and `record phone` a client behind it.

mod dice;
mod phone;
mod relay;

fn main() -> Result<(), larkwire::BoxError> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    match args[0].as_str() {
        "relay" => relay::run(&args[1..]),
        "phone" => runtime()?.block_on(phone::run(&args[1..])),
        other => Err(format!("there is no actor {other}").into()),
    }
}
