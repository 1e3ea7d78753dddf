//! The web view: its pages, reports, and the calls that cut an answer down to what one picture shows.
//!
//! Pages hold no data and need no token. They get all that they show from the HTTP interface.

mod calls;
mod pages;
mod report;
mod step_chart;

pub(crate) use self::calls::{TopWaits, routes};
pub use self::pages::pages;
