//! Which server does what and when, as state machines with no socket, thread or clock.
//!
//! Events go in through `handle_*`, decisions come out through `poll_*`, and the time is a
//! parameter. No decision here can change a result: a wrong one costs only time.

mod backoff;
mod budget;
mod fair;
mod health;
mod queue;
mod ration;
mod scheduler;
mod workers;

pub use backoff::Backoff;
pub use budget::Budget;
pub use fair::{Capacity, Claim, Cost, Line, Place, Shares, Urgency};
pub use health::{Health, Limits, Link, PING_TICK, Ping};
pub use queue::{Sizes, Window};
pub use ration::Ration;
pub use scheduler::{Action, Scheduler, Spread, Task, WorkerGroup};
pub use workers::Workers;
