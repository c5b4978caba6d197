//! What an edge tells a new edge of a backend that is out.

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct FailedProbe {
    /// The one that `OPTIONS` names. It is empty if none is known.
    #[prost(string, tag = "1")]
    pub(crate) host: String,
    #[prost(bool, tag = "2")]
    pub(crate) is_mute: bool,
    /// Its URL, server name and health check.
    #[prost(string, tag = "3")]
    pub(crate) service: String,
    /// The pools in which the same service has not failed. Their routes may name other hosts.
    #[prost(string, repeated, tag = "4")]
    pub(crate) spared_pools: Vec<String>,
}
