//! Real servers in this process, on loopback sockets and real disks.

mod access;
mod adoption;
mod build;
mod cleaned;
mod collect;
mod common;
mod door;
mod lifecycle;
mod lost_tiles;
mod recovery;
mod strangers;
mod tables;
mod teams;
