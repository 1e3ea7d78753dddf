//! The `ripplecast` binary: every command, a server, and the server that commands embed.
//!
//! Commands reach the embedded server over HTTP just as they reach a cluster, so each has one code
//! path. No thread starts before a command does, so a command may fork.

mod allocator;
mod commands;
mod download;
mod draft;
mod embedded;
mod files;
mod gateway;
mod host;
#[cfg(target_os = "linux")]
mod huge_pages;
mod interrupt;
mod local;
mod output;
mod recordings;
mod report;
mod session;

use std::process::ExitCode;

use clap::Parser;
use ripplecast_api::ApiError;

use crate::commands::Arguments;
use crate::commands::diff::TooSlow;
use crate::commands::record::JobFailed;
use crate::output::{Output, PipeClosed};

fn main() -> ExitCode {
    let Arguments { json, command } = Arguments::parse();
    let output = Output { json };
    let outcome = command.execute(output);
    let job = outcome.as_ref().err().and_then(|error| error.downcast_ref::<JobFailed>().copied());
    let code = match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<PipeClosed>() => ExitCode::SUCCESS,
        Err(error) if error.is::<TooSlow>() => {
            output::note(error);
            ExitCode::from(TooSlow::EXIT_CODE)
        }
        Err(error) => {
            output::note(format!("error: {error:#}"));
            if json {
                let error = error
                    .downcast()
                    .unwrap_or_else(|error| ApiError::invalid(format!("{error:#}")));
                // The failure has been reported, and decides the exit code.
                let _ = output.show(&serde_json::json!({ "error": error }), |_, _| ());
            }
            ExitCode::FAILURE
        }
    };
    job.map_or(code, |job| job.exit())
}
