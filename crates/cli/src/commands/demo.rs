//! `demo`: both questions, asked of a generated trace on a cluster that lives for one command.

use std::path::Path;

use clap::{Args, value_parser};
use ripplecast_api::queries::{StallsQuery, WhyQuery};
use ripplecast_api::{ClientConfig, RunRequest};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::Step;
use serde::Serialize;
use serde_json::{Map, Value};

use super::{run, upload, why};
use crate::interrupt::on_interrupt;
use crate::local::{self, UpOptions};
use crate::output::{Output, Text, note};
use crate::report;
use crate::session::Session;

const TRACE: &str = "ocean";
const SERVERS: usize = 3;
const STEPS: u32 = 40;
const STALL_STEP: u32 = 23;
const STALL_MS: i64 = 300;

/// See it work: start a local cluster, find a planted stall, predict two changes, and stop
#[derive(Debug, Args)]
#[command(after_help = "Examples:\n  ripplecast demo\n  ripplecast demo --ranks 65536")]
pub struct Demo {
    /// The size of the ocean model
    #[arg(long, value_name = "N", default_value_t = 1024, value_parser = value_parser!(u32).range(64..))]
    ranks: u32,
}

/// Prints each answer under the command that gives it, or gathers them into one JSON object.
struct Transcript {
    output: Output,
    answers: Map<String, Value>,
}

impl Transcript {
    fn ask<T: Serialize>(
        &mut self,
        (key, question, command): (&str, &str, &str),
        answer: impl FnOnce() -> anyhow::Result<T>,
        describe: impl FnOnce(&mut Text, &T),
    ) -> anyhow::Result<()> {
        if !self.output.json {
            crate::output::print(format!("\n# {question}\n$ ripplecast {command}\n").as_bytes())?;
            return self.output.show(&answer()?, describe);
        }
        self.answers.insert(key.to_owned(), serde_json::to_value(answer()?)?);
        Ok(())
    }
}

impl Demo {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let dir = tempfile::Builder::new().prefix("ripplecast-demo-").tempdir()?;
        let path = dir.path().to_owned();
        on_interrupt(move || {
            // The servers end with this process in any case.
            let _ = local::down(&path);
            let _ = std::fs::remove_dir_all(path);
        })?;
        let shown = self.show(dir.path(), output);
        let stopped = local::down(dir.path());
        shown?;
        note("\n");
        note(format!("Stopped the {} servers and removed their data.", stopped?));
        Ok(())
    }

    fn show(&self, dir: &Path, output: Output) -> anyhow::Result<()> {
        note(format!("Starting {SERVERS} servers in {}.", dir.display()));
        let cluster =
            local::up(dir, UpOptions { servers: Some(SERVERS), threads: None, temporary: true })?;
        let session = Session::remote(ClientConfig::new(cluster.url, Some(cluster.token)))?;
        let mut transcript = Transcript { output, answers: Map::new() };

        let (ranks, rank) = (self.ranks, self.ranks * 2 / 5);
        let spec = Spec::new(Pattern::Ocean, ranks, STEPS, 1).with_stall(
            rank,
            STALL_STEP,
            STALL_MS * 1_000_000,
        );
        let command = format!(
            "generate ocean --name {TRACE} --ranks {ranks} --steps {STEPS} --seed 1 \
             --stall rank={rank},step={STALL_STEP},for={STALL_MS}ms"
        );
        transcript.ask(
            ("trace", "An ocean model, with a stall planted in it.", &command),
            || {
                upload::generate(
                    &session.client,
                    TRACE,
                    &spec,
                    Default::default(),
                    Default::default(),
                )
            },
            report::trace,
        )?;
        transcript.ask(
            ("stalls", "Did anything stall?", &format!("stalls {TRACE}")),
            || session.ask(TRACE, "stalls", &StallsQuery::default()),
            |text, reply| why::describe_stalls(text, reply, (TRACE, None), 0),
        )?;
        transcript.ask(
            (
                "why",
                "Where did it start, and which waits carried it?",
                &format!("why {TRACE} --step {STALL_STEP}"),
            ),
            || {
                session.ask(
                    TRACE,
                    "why",
                    &WhyQuery { step: Step(STALL_STEP), ..WhyQuery::default() },
                )
            },
            |text, reply| why::describe_why(text, reply, true),
        )?;

        let node = ranks / spec.ranks_per_node / 2;
        let noisy = format!("What if node {node} gets 2% OS jitter?");
        for (key, question, flag, settings) in [
            ("jitter", noisy.as_str(), "jitter", format!("node={node},share=2%")),
            (
                "slow_comm",
                "What if halo exchanges run 20% slower?",
                "slow-comm",
                "region=halo,by=20%".into(),
            ),
        ] {
            let mut request = RunRequest { trace: TRACE.into(), ..RunRequest::default() };
            request.scenario.add_flag(flag, &settings)?;
            transcript.ask(
                (key, question, &format!("run {TRACE} --{flag} {settings}")),
                || run::follow(&session.client, session.client.submit(&request)?),
                report::run,
            )?;
        }
        if output.json {
            output.show(&transcript.answers, |_, _| ())?;
        }
        Ok(())
    }
}
