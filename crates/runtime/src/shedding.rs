//! How an overloaded server warns a client.

use http::HeaderName;

/// The header that a server adds to its responses while it turns most bursts away for want of time.
///
/// Its value is `?1`, or a *ration*: the percentage of interactive requests that the server takes, while it takes no bulk ones.
pub const SHEDDING: HeaderName = HeaderName::from_static("larkwire-shedding");

/// The header by which a client says that a request is within its ration, since it has held back the others.
pub const RATIONED: HeaderName = HeaderName::from_static("larkwire-rationed");

/// TEMPORARY
pub fn knob(name: &str, default: f32) -> f32 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}
/// TEMPORARY
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static IT: std::sync::LazyLock<f32> =
            std::sync::LazyLock::new(|| $crate::shedding::knob($name, $default));
        *IT
    }};
}
