//! One Ripplecast server: it collects traces, builds graphs, simulates and answers queries.
//!
//! [`Server`] is the context that every driver shares. It is a library, so that the same code runs
//! as a member of a cluster and inside a single command.

pub mod access;
mod across;
mod activity;
mod advice;
pub mod auth;
mod backup;
pub mod build;
mod calls;
pub mod collect;
mod config;
mod context;
mod dispatch;
mod expiry;
mod first_token;
mod folder;
mod hot;
pub mod http;
mod lull;
mod memory;
mod pools;
mod priority;
pub mod query;
mod quota;
mod reshaped;
pub mod run;
mod scheduler;
pub mod snapshot;
mod start;
mod stuck;
#[cfg(test)]
mod testing;
mod topology;
mod upgrade;
mod watch;
pub mod web;
mod witness;

use std::sync::Arc;

pub use backup::BackupContents;
pub use config::Config;
pub use context::Server;
pub use folder::Folder;
pub use priority::yield_to_control;
pub use ripplecast_control::{Ended, MAX_VOTERS};
pub use ripplecast_store::disk::is_full;
pub use start::{IO_THREAD, plain_address};

/// Each driver adds its handlers, job runners and background tasks, before any request is served.
fn register(server: &Arc<Server>) {
    collect::register(server);
    snapshot::register(server);
    hot::register(server);
    build::register(server);
    reshaped::register(server);
    run::register(server);
    query::register(server);
    http::accept_questions(server);
    across::register(server);
    advice::register(server);
    expiry::register(server);
    upgrade::register(server);
    watch::register(server);
    http::arrival::register(server);
    memory::crashes::register(server);
    // Last, since it may start a job at once.
    scheduler::register(server);
}
