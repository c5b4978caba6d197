//! The settings that say who a client is, and how much it may ask.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use ipnet::IpNet;
use serde::Deserialize;

use super::values::Span;

/// The addresses of some balancers.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub(crate) struct Networks(Vec<IpNet>);

#[derive(Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RateSettings {
    pub(crate) requests: NonZeroU32,
    pub(crate) per: Span,
    pub(crate) burst: Option<NonZeroU32>,
    #[serde(default)]
    pub(crate) by: CountedBy,
    #[serde(default)]
    pub(crate) writes_only: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum CountedBy {
    Connection,
    Address,
    #[default]
    User,
}

impl Networks {
    pub(crate) fn contains(&self, address: IpAddr) -> bool {
        self.0.iter().any(|network| network.contains(&address.to_canonical()))
    }
}

impl TryFrom<Vec<String>> for Networks {
    type Error = String;

    fn try_from(texts: Vec<String>) -> Result<Self, String> {
        let read = |text: &String| {
            let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
            network
                .map(unmapped)
                .map_err(|_| format!("`{text}` is not an address, or a network such as \"10.0.0.0/24\""))
        };
        texts.iter().map(read).collect::<Result<_, _>>().map(Self)
    }
}

/// Clients' addresses are compared as IPv4 wherever they can be.
fn unmapped(network: IpNet) -> IpNet {
    match (network.addr().to_canonical(), network.prefix_len().checked_sub(96)) {
        (address @ IpAddr::V4(_), Some(length)) => IpNet::new(address, length).expect("it is 32 at most"),
        _ => network,
    }
}

impl RateSettings {
    pub(super) fn check(&self, has_user: bool) -> Result<(), &'static str> {
        const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
        if self.by == CountedBy::User && !has_user {
            Err(
                "a `rate_limit` counts by user unless it has another `by`, and this route has no `user` to verify who \
                 that is: add one, or set `by = \"address\"`",
            )
        } else if self.burst.is_some_and(|burst| *self.per / self.requests.get() * burst.get() > YEAR) {
            Err("the `burst` of this `rate_limit` is more than a year's requests")
        } else {
            Ok(())
        }
    }
}
