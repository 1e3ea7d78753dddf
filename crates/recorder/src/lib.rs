//! The PMPI library, loaded into each rank by `LD_PRELOAD`.
//!
//! It times each MPI call and copies its arguments into a ring in shared memory. All else is done
//! by an agent process (`crates/agent`), so the job gets no thread, signal handler or network code
//! from it. Whatever goes wrong here, the call still reaches MPI with the caller's arguments.
#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

mod aside;
mod before_main;
mod call;
mod callbacks;
mod clock;
mod collectives;
mod communicators;
mod ended;
mod entry;
mod file_requests;
mod handover;
mod link;
mod linker;
mod lock;
mod meetings;
mod mpi;
mod nested;
mod options;
mod point;
mod preload;
mod probe;
mod python;
mod session;
mod sizes;
mod slot;
mod spawn;
mod spin;
mod stack;
mod stubs;
mod sys;
mod table;
mod usage;
mod vain;
mod wire;
mod world;
