//! The generator's promises, checked on the events that it writes.

mod accuracy;
mod generator;
mod pace;
