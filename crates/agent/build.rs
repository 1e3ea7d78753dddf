//! Compiles the PMPI library so that the CLI can carry it, which `cargo install` would not.
//!
//! The library has no dependencies, so this is one call of rustc and takes about two seconds.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=../recorder/src");
    // Room for any path.
    let soname = "#".repeat(4096);
    println!("cargo::rustc-env=RECORDER_SONAME={soname}");
    let var = |name| env::var(name).expect("cargo sets this for build scripts");
    let library = Path::new(&var("OUT_DIR")).join("libripplecast_recorder.so");
    if var("TARGET") != "x86_64-unknown-linux-gnu" {
        return std::fs::write(library, []).expect("the build folder is writable");
    }
    let mut rustc = Command::new(var("RUSTC"));
    rustc.args(["../recorder/src/lib.rs", "--crate-name=ripplecast_recorder", "--edition=2024"]);
    rustc.args(["--crate-type=cdylib", "--cap-lints=allow", "--target", &var("TARGET")]);
    rustc.args(["-Copt-level=3", "-Ccodegen-units=1", "-Cstrip=debuginfo", "-o"]).arg(library);
    rustc.arg(format!("-Clink-arg=-Wl,-soname,{soname}"));
    rustc.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    assert!(rustc.status().expect("rustc starts").success(), "the recorder did not compile");
}
