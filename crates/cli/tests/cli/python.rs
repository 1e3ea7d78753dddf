//! The Python package, installed as its users install it.

use std::path::Path;
use std::process::Command;

use crate::support::{Site, succeeded};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Takes what Python's `import` takes, such as `pandas, pyarrow`.
pub fn has_python_packages(names: &str) -> bool {
    let found = Command::new("python3").args(["-c", &format!("import {names}")]).output();
    let there = found.is_ok_and(|output| output.status.success());
    if !there {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "this needs Python's {names}");
        eprintln!("skipped: this needs Python's {names}");
    }
    there
}

/// Runs one class of the package's tests on a site, after `install` has put it in `packages`.
fn test_installed(install: &str, class: &str, start: impl FnOnce() -> Site) {
    if !has_python_packages("hatchling, pandas, pip, pyarrow") {
        return;
    }
    let site = start();
    let (binary, mut shell) = (site.command(""), Command::new("bash"));
    shell.envs(binary.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell.envs(site.cluster.as_ref().map(|cluster| ("SERVERS", cluster["servers"].to_string())));
    shell.env("ROOT", ROOT).env("BIN", Path::new(binary.get_program()).parent().unwrap());
    let script = format!(
        r#"pip() {{ python3 -m pip "$@" --quiet --no-index --no-deps --no-build-isolation --no-cache-dir; }}
        {install}
        export PATH="$BIN:$PATH" PYTHONPATH="$PWD/packages:$ROOT/python/tests"
        python3 -B -m unittest test_package.{class}"#
    );
    succeeded(class, shell.args(["-ec", &script]).current_dir(site.path("")).output().unwrap());
}

#[test]
fn the_wheel_works_on_a_home_and_runs_the_notebook() {
    test_installed(
        r#"pip wheel "$ROOT"; pip install --target packages ./*.whl"#,
        "Home",
        Site::embedded,
    );
}

#[test]
fn the_package_from_a_git_url_works_on_a_cluster() {
    let install = r#"git init --quiet source
        cp -r "$ROOT"/{pyproject.toml,Cargo.toml,LICENSE,python} source
        git -C source add .
        git -C source -c user.name=test -c user.email=test@localhost commit --quiet --message Copy
        pip install --target packages "git+file://$PWD/source""#;
    test_installed(install, "Cluster", || Site::cluster(3));
}

#[test]
fn the_package_looks_inside_ranks() {
    let site = Site::cluster(3);
    if crate::record::inside::record_examples(&site) {
        test_installed(r#"pip install --target packages "$ROOT""#, "Recordings", || site);
    }
}
