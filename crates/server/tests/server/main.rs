//! Real servers in this process, on loopback sockets and real disks.

#![allow(clippy::disallowed_methods, reason = "tests may look at any trace")]

mod access;
mod adoption;
mod build;
mod cleaned;
mod collect;
mod common;
mod door;
mod ids;
mod large_builds;
mod lifecycle;
mod lost_tiles;
mod recovery;
mod releases;
mod strangers;
mod tables;
mod teams;
