//! Refuses a folder that a later release has taken over.

use std::sync::Arc;
use std::{fmt, io};

use ripplecast_common::ApiError;
use ripplecast_net::Release;
use ripplecast_store::disk::Disk;

use crate::Catalogue;
use crate::control::until;
use crate::node::Node;
use crate::raft::Log;

#[derive(Debug)]
pub struct LaterRelease;

impl fmt::Display for LaterRelease {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a later release has upgraded it, and this one is {}", Release::this())
    }
}

impl std::error::Error for LaterRelease {}

impl From<LaterRelease> for io::Error {
    fn from(error: LaterRelease) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

impl LaterRelease {
    pub const CURE: &str = "use that release or a newer one; nothing is lost";

    /// Looks at the log, and writes nothing.
    pub fn check(disk: &dyn Disk) -> io::Result<()> {
        if Log::open(disk)?.is_from_later_release() { Err(Self.into()) } else { Ok(()) }
    }

    /// Resolves for a log whose last change is that release's join, which still has the earlier form.
    pub(crate) async fn has_entered(node: &Node) -> ApiError {
        let own = node.net.release();
        let later =
            |it: &Arc<Catalogue>| (it.protocol > own.protocol).then_some(it.working_release);
        let later = until(node.replica.catalogue.subscribe(), later).await;
        ApiError::conflict(format!("release {later} has upgraded the data, and this one is {own}"))
            .cure(Self::CURE)
    }
}
