//! A file that cannot be looked at is never taken for one that is absent.

use std::fs;
use std::process::Command;

use crate::support::{Site, succeeded};

/// Runs a command again and again, each time failing the next of its calls on a path with `part`.
/// `check` gets the try's number, and what the command said if it failed.
fn fail_each_call(
    site: &Site,
    part: &str,
    line: impl Fn(u32) -> String,
    check: impl Fn(u32, Option<&str>),
) {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/failed_looks.c");
    let mut compile = Command::new("cc");
    compile.args(["-w", "-shared", "-fPIC", source, "-ldl", "-o"]).arg(site.path("fail.so"));
    succeeded("cc", compile.output().unwrap());
    for at in 1.. {
        let mut command = site.command(&line(at));
        command.env("LD_PRELOAD", site.path("fail.so")).env("FAIL_PATH", part);
        let output = command.env("FAIL_AT", at.to_string()).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        check(at, (!output.status.success()).then_some(&said));
        if !said.contains("injected") {
            return assert!(at > 5 && output.status.success(), "{at}: {output:?}");
        }
    }
}

#[test]
fn access_setup_keeps_the_secret_and_the_authority_whichever_call_fails() {
    let site = Site::embedded();
    let line = |at| format!("access setup --dir kept-keys --hosts 127.0.0.{at}");
    site.text(&line(200));
    let read = || {
        ["cluster.secret", "ca.key", "ca.pem", "admin.token"]
            .map(|name| fs::read(site.path("kept-keys").join(name)).unwrap())
    };
    let before = read();
    fail_each_call(&site, "kept-keys", line, |at, _| assert!(read() == before, "call {at}"));
}

#[test]
fn an_archive_is_imported_whole_or_refused_whichever_call_fails() {
    import_through_failures("--partial");
    import_through_failures("--partial --step-region step");
}

fn import_through_failures(flags: &str) {
    let site = Site::embedded();
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../formats/tests/data");
    let line = |at| format!("--json import {folder}/odd/job.otf2 {flags} --name t{at}");
    let read = |at| {
        let health = site.json(&format!("traces t{at}"))["health"].take();
        (health, site.text(&format!("export t{at} --output -")))
    };
    site.text(&line(0));
    let whole = read(0);
    fail_each_call(&site, "odd/job", line, |at, failure| match failure {
        Some(said) => assert!(said.contains("Input/output error"), "call {at}: {said}"),
        None => assert!(read(at) == whole, "call {at}"),
    });
}
