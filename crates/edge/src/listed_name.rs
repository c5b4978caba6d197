//! A name in the directory and its addresses, as an edge tells them to a new edge.

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ListedName {
    #[prost(string, tag = "1")]
    pub(crate) name: String,
    #[prost(string, repeated, tag = "2")]
    pub(crate) addresses: Vec<String>,
}
