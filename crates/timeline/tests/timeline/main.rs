//! Calls of several threads, and the one line of events that they give.

mod random;
mod support;
mod waits;
