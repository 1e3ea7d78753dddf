//! Real MPI jobs under the recorder. Each test says so and passes if its MPI is not installed.

mod busy_hosts;
mod callbacks;
mod calls;
mod complete;
mod files;
mod gaps;
mod hangs;
mod harmless;
mod hung_folders;
pub mod inside;
mod installed;
mod jobs;
mod kept;
mod labels;
mod launching;
mod lines;
mod marks;
mod only_copy;
mod recorded;
mod restored;
mod safety;
mod signals;
mod slurm;
mod threads;
mod time;
mod tools;
mod watching;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use self::recorded::{Recorded, record};
use crate::installed::installed;
use crate::support::{Site, succeeded};

const MPIS: [&str; 2] = ["openmpi", "mpich"];
const PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/record/programs");
const RECORDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../recorder");

/// Builds one of `programs/` in the site's folder, unless the MPI is missing.
fn build(site: &Site, mpi: &str, name: &str) -> bool {
    let (source, include) = (format!("{PROGRAMS}/{name}.c"), format!("-I{RECORDER}/include"));
    compile(site, &format!("/usr/bin/mpicc.{mpi}"), &[&source, &include, "-pthread", "-o", name])
}

fn compile(site: &Site, compiler: &str, arguments: &[&str]) -> bool {
    installed(compiler) && {
        let mut command = Command::new(compiler);
        command.args(["-O1", "-w"]).args(arguments).current_dir(site.path(""));
        succeeded(compiler, command.output().unwrap());
        true
    }
}

fn script(site: &Site, name: &str, text: &str) {
    fs::write(site.path(name), format!("#!/bin/sh\n{text}\n")).unwrap();
    fs::set_permissions(site.path(name), fs::Permissions::from_mode(0o755)).unwrap();
}

fn cores() -> usize {
    std::thread::available_parallelism().unwrap().get()
}

/// The start of a command line. It works as root, on few cores, and without a fast network.
fn launcher(mpi: &str, ranks: u32) -> String {
    match mpi {
        "openmpi" => format!(
            "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1 \
             --mca btl self,vader --mca mpi_yield_when_idle 1 -n {ranks}"
        ),
        _ => format!("mpirun.mpich -n {ranks}"),
    }
}
