//! Skips what needs a missing program, except in CI.

use std::path::Path;

pub fn installed(path: &str) -> bool {
    let there = Path::new(path).exists();
    if !there {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "{path} is missing");
        eprintln!("skipped: {path} is not installed");
    }
    there
}
