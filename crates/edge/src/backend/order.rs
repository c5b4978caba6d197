//! What a call is for.

use std::sync::Arc;

use super::delivery::Delivery;
use super::pool::Pool;
use super::usage::Usage;
use crate::config::RouteSettings;
use crate::head::Head;
use crate::spool::Share;

/// What a call needs of its route.
pub(crate) trait Destination {
    fn pool(&self) -> &Arc<Pool>;

    fn rules(&self) -> &RouteSettings;

    fn usage(&self) -> &Arc<Usage>;

    /// Where a response may wait that comes before its request has been written.
    fn share(&self, head: &Head) -> Share;
}

pub(super) struct Order<'a> {
    pub(super) head: &'a Head,
    pub(super) delivery: Delivery,
    pub(super) pool: &'a Arc<Pool>,
    pub(super) rules: &'a RouteSettings,
    pub(super) usage: &'a Arc<Usage>,
    route: &'a dyn Destination,
}

impl<'a> Order<'a> {
    pub(super) fn new(head: &'a Head, delivery: Delivery, route: &'a impl Destination) -> Self {
        Self { head, delivery, pool: route.pool(), rules: route.rules(), usage: route.usage(), route }
    }

    /// Whether its response may never end.
    pub(super) fn is_stream(&self) -> bool {
        self.head.is_open_ended() && self.delivery != Delivery::Keyed
    }

    pub(super) fn share(&self) -> Share {
        self.route.share(self.head)
    }
}
