//! A fault is planted in a real MPI job. This is a program of its own, so that no other test runs
//! beside it: ranks that are starved of cores fall behind, and can hide the planted stall entirely.

#[path = "cli/installed.rs"]
mod installed;

use std::path::Path;

use ripplecast_judge::{Interpreter, Mpi, Outcome, Product, trial};

use self::installed::installed;

/// Predictions are not checked here, since they are compared with a second run on a shared machine.
#[test]
fn a_planted_fault_is_named_under_each_real_mpi() {
    let product = Product::start(Path::new(env!("CARGO_BIN_EXE_ripplecast"))).unwrap();
    for (seed, mpi, suffix) in [(0, Mpi::OpenMpi, "openmpi"), (1, Mpi::Mpich, "mpich")] {
        if installed(&format!("/usr/bin/mpicc.{suffix}")) {
            let interpreter = Interpreter::build(mpi, product.folder()).unwrap();
            let trial = trial::real(&product, &interpreter, seed);
            assert_eq!(trial.outcome, Outcome::Right, "{trial}");
        }
    }
}
