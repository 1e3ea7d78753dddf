//! The control plane, on a network and disks in memory and a virtual clock.

mod catalogue;
mod copysets;
mod custody;
mod deaths;
mod full_disks;
mod members;
mod outages;
mod scenarios;
mod simulation;
mod topologies;
mod world;
