//! Random programs with planted faults get right answers. docs/accuracy.md has the large counts.

use std::path::Path;

use ripplecast_judge::{Interpreter, Mpi, Outcome, Product, trial};

use crate::record::installed;

fn product() -> Product {
    Product::start(Path::new(env!("CARGO_BIN_EXE_ripplecast"))).unwrap()
}

#[test]
fn planted_faults_are_named_plainly_and_in_each_disguise() {
    let product = product();
    for seed in 0..8 {
        let trial = trial::simulated(&product, seed);
        assert!(trial.is_flawless(), "{trial}");
    }
}

/// Predictions are not checked here, since they are compared with a second run on a shared machine.
#[test]
fn a_planted_fault_is_named_under_each_real_mpi() {
    let product = product();
    for (seed, mpi, suffix) in [(0, Mpi::OpenMpi, "openmpi"), (1, Mpi::Mpich, "mpich")] {
        if installed(&format!("/usr/bin/mpicc.{suffix}")) {
            let interpreter = Interpreter::build(mpi, product.folder()).unwrap();
            let trial = trial::real(&product, &interpreter, seed);
            assert_eq!(trial.outcome, Outcome::Right, "{trial}");
        }
    }
}
