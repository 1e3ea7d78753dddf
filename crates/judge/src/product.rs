//! The `ripplecast` binary, driven as a user drives it, on a cluster of its own.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::TempDir;

use crate::{Answers, Rows, Table};

pub struct Product {
    binary: PathBuf,
    folder: TempDir,
    /// What `cluster up` printed.
    cluster: Value,
}

impl Product {
    pub fn start(binary: &Path) -> Result<Self> {
        let binary = binary.canonicalize().with_context(|| format!("no {}", binary.display()))?;
        let mut product = Self { binary, folder: TempDir::new()?, cluster: Value::Null };
        product.cluster = product.ask(&["cluster", "up", "--servers", "3", "--dir", "cluster"])?;
        Ok(product)
    }

    /// For scratch files. It goes when the product does.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// The command's JSON, and what it wrote to stderr.
    pub(crate) fn run(&self, words: &[impl AsRef<str>]) -> Result<(Value, String)> {
        let setting = |key: &str| self.cluster[key].as_str().unwrap_or("");
        let output = Command::new(&self.binary)
            .arg("--json")
            .args(words.iter().map(AsRef::as_ref))
            .current_dir(self.folder())
            .env("RIPPLECAST_HOME", self.folder().join("home"))
            .envs([("RIPPLECAST_URL", setting("url")), ("RIPPLECAST_TOKEN", setting("token"))])
            .env_remove("RIPPLECAST_CA")
            .stdin(Stdio::null())
            .output()?;
        let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
        let one_line = stderr.split_whitespace().collect::<Vec<_>>().join(" ");
        ensure!(output.status.success(), "`{}` failed: {one_line}", words[0].as_ref());
        Ok((serde_json::from_slice(&output.stdout)?, stderr))
    }

    pub fn ask(&self, words: &[&str]) -> Result<Value> {
        Ok(self.run(words)?.0)
    }

    /// What it says of the trace with this name.
    pub fn about<'a>(&'a self, name: &'a str) -> impl Answers {
        About(self, name)
    }

    pub fn import(&self, table: &Table, name: &str) -> Result<Value> {
        let file = tempfile::Builder::new().suffix(".csv").tempfile_in(self.folder())?;
        table.save(file.path())?;
        let words = ["import", &file.path().to_string_lossy(), "--name", name, "--repair-clocks"];
        // Where a late start and a wrong clock look alike, the product rightly asks which it is.
        self.ask(&words[..4]).or_else(|refusal| {
            ensure!(table.has_wrong_clocks && refusal.to_string().contains(words[4]), refusal);
            let _ = self.ask(&["delete", name]);
            self.ask(&words)
        })
    }

    /// For a table whose flights are so long that the product would rightly ask about its clocks.
    pub(crate) fn import_with_true_clocks(&self, table: &Table, name: &str) -> Result<Value> {
        let file = tempfile::Builder::new().suffix(".csv").tempfile_in(self.folder())?;
        table.save(file.path())?;
        self.ask(&["import", &file.path().to_string_lossy(), "--name", name, "--keep-clocks"])
    }

    /// The change in a trace's total time that a scenario is said to make, and whether the answer
    /// says that the trace cannot tell a cost.
    pub(crate) fn predict(
        &self,
        name: &str,
        scenario: &[String],
    ) -> Result<(i64, Option<[i64; 2]>, bool)> {
        let (run, _) = self.run(&[&["run".to_owned(), name.to_owned()], scenario].concat())?;
        let change_ns = run["against_recording"]["total"]["change_ns"].as_i64();
        let is_doubted = run["notes"].to_string().contains("The trace cannot tell");
        let end = |at: usize| {
            let base_ns = run["against_recording"]["total"]["base_ns"].as_i64()?;
            Some(run["range"]["total_ns"][at].as_i64()? - base_ns)
        };
        Ok((
            change_ns.context("a run with no total")?,
            end(0).zip(end(1)).map(Into::into),
            is_doubted,
        ))
    }
}

struct About<'a>(&'a Product, &'a str);

impl About<'_> {
    fn run(&self, scenario: &[String]) -> Result<Value> {
        Ok(self.0.run(&[&["run".to_owned(), self.1.to_owned()], scenario].concat())?.0)
    }
}

impl Answers for About<'_> {
    fn steps(&self, group: u32) -> Result<Value> {
        self.0.ask(&["steps", self.1, &format!("--group={group}")])
    }

    fn diagnose(&self) -> Result<Value> {
        self.0.ask(&["diagnose", self.1])
    }

    fn diagnose_steps(&self, [first, last]: [u32; 2]) -> Result<Value> {
        self.0.ask(&["diagnose", self.1, &format!("--steps={first}..{last}")])
    }

    fn why_in_group(&self, group: u32, step: u32) -> Result<Value> {
        self.0.ask(&["why", self.1, &format!("--group={group}"), &format!("--step={step}")])
    }

    fn stalls(&self) -> Result<Value> {
        self.0.ask(&["stalls", self.1])
    }

    fn why(&self, step: u32, rank: Option<u32>) -> Result<Value> {
        let (step, rank) = (format!("--step={step}"), rank.map(|rank| format!("--rank={rank}")));
        let words: Vec<_> = ["why", self.1, &step].into_iter().chain(rank.as_deref()).collect();
        self.0.ask(&words)
    }

    fn total_ns(&self, scenario: &[String]) -> Result<i64> {
        self.run(scenario)?["total_ns"].as_i64().context("a run with no total")
    }

    fn rows(&self, scenario: &[String]) -> Result<Rows> {
        let run = self.run(scenario)?["run"].as_str().context("a run with no name")?.to_owned();
        let file = tempfile::Builder::new().suffix(".csv").tempfile_in(self.0.folder())?;
        self.0.ask(&["export", &run, "--output", &file.path().to_string_lossy()])?;
        Rows::read(std::fs::File::open(file.path())?)
    }
}

impl Drop for Product {
    fn drop(&mut self) {
        let _ = self.ask(&["cluster", "down", "--dir", "cluster"]);
    }
}
