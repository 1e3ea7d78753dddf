//! Typed calls and one-way frames between servers.
//!
//! Any module defines a [`Request`] or a [`Frame`] and registers its handler with the [`Net`]; no
//! list of them exists. The byte streams underneath are a parameter: [`tcp`] for real, and
//! [`memory`] for seeded simulation. A message addressed to a [`ServerId`] reaches that server or
//! none, even when another has taken over its address.

mod buffer;
pub mod claim;
mod coalesce;
mod connection;
mod fair_queue;
mod hedge;
pub mod memory;
mod net;
mod pacer;
mod release;
mod shapes;
pub mod tcp;
mod traffic;
mod wire;

use std::io;

use futures::future::BoxFuture;
use ripplecast_common::ApiError;
use ripplecast_trace::ServerId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};

pub use buffer::Buffer;
pub use coalesce::Coalescer;
pub use fair_queue::{FairQueue, Permit};
pub use hedge::hedge;
pub use net::{Gate, Net, NetOptions, Outlet};
pub use pacer::Pacer;
pub use release::{Mismatch, PROTOCOL, Release};
pub use shapes::Shapes;
pub use traffic::{CallCounts, Traffic};
pub use wire::{MAX_FRAME_BYTES, Payload};

/// Each lane has its own connection to a peer, so that one never waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Consensus and failure detection only.
    Control,
    /// Small calls, and all one-way frames.
    Fast,
    /// Calls whose request or reply may be large.
    Bulk,
}

impl Lane {
    const ALL: [Self; 3] = [Self::Control, Self::Fast, Self::Bulk];
}

/// A call to a server. Put large bytes in a [`Payload`], and failures in the reply's type.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique among requests and frames, such as `store.put`.
    const NAME: &'static str;
    const LANE: Lane = Lane::Fast;
    /// Whether the handler is dropped once its caller has left. Otherwise it runs to its end.
    const CANCELLABLE: bool = false;
    /// Whether it may come by address, from a caller that has passed no [`Gate`].
    const IS_INTRODUCTION: bool = false;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// What it is counted as in [`Traffic::calls`], if one type serves several phases of a job.
    fn phase(&self) -> &'static str {
        Self::NAME
    }
}

/// A one-way message, sent through an [`Outlet`].
pub trait Frame: Serialize + DeserializeOwned + Send + 'static {
    /// Unique among requests and frames, such as `run.data`.
    const NAME: &'static str;
}

/// Why a message got no reply. Unless the variant says otherwise, it may still have been handled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum NetError {
    #[error("the address of server {0} is not known")]
    UnknownServer(ServerId),
    #[error("nothing listens at {0}")]
    Refused(String),
    #[error("another server now listens at {0}")]
    Replaced(String),
    #[error("the server at {0} has another cluster secret")]
    Denied(String),
    #[error("the connection to {address} failed: {cause}")]
    Broken { address: String, cause: String },
    #[error("the server did not answer in time")]
    TimedOut,
    #[error("the server is starting or stopping")]
    NotReady,
    #[error("the server is not keeping up with what is sent to it")]
    Overloaded,
    #[error("a message of {0} bytes is over the limit of {MAX_FRAME_BYTES} bytes")]
    TooLarge(usize),
    #[error("a message could not be handled: {0}")]
    Malformed(String),
    #[error("server {0} answers slowly or not at all")]
    Silent(ServerId),
    #[error("server {0} went down")]
    Down(ServerId),
    #[error("the cluster knows this server at {0}, and does not let a copy of it in")]
    Twin(String),
    #[error("the server at {0} has another history of the catalogue")]
    Parted(String),
    #[error("the server at {0} belongs to another cluster")]
    OtherCluster(String),
    #[error("the server at {0} runs alone, and takes no peers")]
    Alone(String),
    #[error(transparent)]
    Mismatch(Mismatch),
    #[error("the server runs another release, and takes no work from this one")]
    OtherRelease,
}

impl NetError {
    fn of_io(address: &str, error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::ConnectionRefused => Self::Refused(address.to_owned()),
            _ => Self::Broken { address: address.to_owned(), cause: error.to_string() },
        }
    }
}

impl From<NetError> for ApiError {
    fn from(error: NetError) -> Self {
        match error {
            NetError::TooLarge(_) | NetError::Malformed(_) => Self::internal(error),
            NetError::Mismatch(mismatch) => mismatch.into(),
            _ => Self::unavailable(error),
        }
    }
}

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// A reliable, ordered stream of bytes that may break at any time.
pub type Stream = Box<dyn Duplex>;

/// Opens streams. The other end is handed to [`Net::serve`].
pub trait Dialer: Send + Sync + 'static {
    fn dial(&self, address: &str, lane: Lane) -> BoxFuture<'static, io::Result<Stream>>;
}
