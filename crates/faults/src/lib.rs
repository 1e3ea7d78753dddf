//! The fault harness: clients work on real server processes that fail, and a checker holds what
//! they saw against the promises of PROMISES.md.
//!
//! ```text
//! load + nemesis -> history -> reference -> check
//! ```
//!
//! It knows a cluster only as a user does: by its binary, its HTTP interface and its folders.

mod check;
mod cluster;
mod delays;
mod directed;
mod disk;
mod history;
mod load;
mod menu;
mod nemesis;
mod proxy;
mod reference;
mod releases;
mod trial;

pub use check::Verdict;
pub use delays::Delays;
pub use directed::Directed;
pub use history::{Call, History, Reply};
pub use load::{Load, User};
pub use menu::Size;
pub use reference::Reference;
pub use trial::{LIMIT, Trial, judge};
