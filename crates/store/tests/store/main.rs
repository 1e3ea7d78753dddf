//! The store on a simulated network and simulated disks, in virtual time.

mod allocations;
mod cache;
mod cases;
mod history;
mod long_jobs;
mod outages;
mod power_loss;
mod prefixes;
mod relabelling;
mod simulation;
mod stock;
mod unloading;
mod variants;
mod warrants;
mod world;
