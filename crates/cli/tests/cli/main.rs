//! The real binary, driven as its users drive it.

mod accidents;
mod capacity;
mod containers;
mod description;
mod difference;
mod embedded;
mod end_to_end;
mod export_files;
mod exports;
mod faults;
mod http;
mod installed;
mod judged;
mod local_cluster;
mod own_work;
mod questions;
mod real_traces;
mod record;
mod relay;
mod restores;
mod runs;
mod steps;
mod support;
mod upgrade;
mod web;
mod what_if;
