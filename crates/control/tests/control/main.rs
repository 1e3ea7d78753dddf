//! The control plane, on a network and disks in memory and a virtual clock.

mod catalogue;
mod copysets;
mod custody;
mod full_disks;
mod outages;
mod scenarios;
mod simulation;
mod world;
