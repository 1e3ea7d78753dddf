//! Imports into memory, and exports from it.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use proptest::test_runner::{Config, RngSeed};
use ripplecast_formats::export::{self, Arrow, Context, Format};
use ripplecast_formats::{ImportOptions, import};
use ripplecast_trace::{ChunkBody, MemoryTrace, RankId, RegionKey};
use tempfile::NamedTempFile;

pub struct Trace(pub MemoryTrace);

pub fn read(path: &Path, options: &ImportOptions) -> Result<Trace, String> {
    let trace = MemoryTrace::default();
    let imported = import(path, options, &trace, &|_| {}).map_err(|error| error.to_string())?;
    assert_eq!(imported.events, trace.declarations().iter().map(|rank| rank.events).sum::<u64>());
    Ok(Trace(trace))
}

pub fn table_with(text: impl AsRef<[u8]>, options: &ImportOptions) -> Result<Trace, String> {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    read(file.path(), options)
}

pub fn table(text: impl AsRef<[u8]>) -> Result<Trace, String> {
    table_with(text, &ImportOptions::default())
}

pub fn steps_at(region: &str) -> ImportOptions {
    ImportOptions { step_region: Some(region.to_owned()), ..ImportOptions::default() }
}

pub fn partial() -> ImportOptions {
    ImportOptions { partial: true, ..ImportOptions::default() }
}

pub fn assert_refused(result: Result<Trace, String>, words: &[&str]) {
    let message = result.err().unwrap_or_else(|| panic!("accepted, instead of {words:?}"));
    assert!(words.iter().all(|word| message.contains(word)), "{words:?} not in: {message}");
}

pub fn seeded(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(7), failure_persistence: None, ..Config::default() }
}

impl Trace {
    pub fn bodies(&self, rank: u32) -> Vec<ChunkBody> {
        let chunks = self.0.chunks(RankId(rank));
        chunks.iter().map(|chunk| ChunkBody::decode(&chunk.bytes).unwrap()).collect()
    }

    pub fn all(&self) -> impl Iterator<Item = (u32, ChunkBody)> {
        let ranks = 0..self.0.header().ranks;
        ranks.flat_map(|rank| self.bodies(rank).into_iter().map(move |body| (rank, body)))
    }

    pub fn counters(&self) -> BTreeMap<String, u64> {
        let mut counters = BTreeMap::new();
        for (name, amount) in self.all().flat_map(|(_, body)| body.notes.counters) {
            *counters.entry(name).or_default() += amount;
        }
        counters
    }

    pub fn export(&self, format: Format, chain: Vec<Arrow>) -> NamedTempFile {
        let mut context = Context { ranks: self.0.header().ranks, chain, ..Context::default() };
        for (rank, body) in self.all() {
            context.learn_communicators(RankId(rank), &body);
            context.regions.extend(body.notes.regions.into_iter().map(|r| (RegionKey::of(&r), r)));
        }
        let file = NamedTempFile::new().unwrap();
        let out = Box::new(File::create(&file).unwrap());
        let mut writer = export::writer(format, context, out).unwrap();
        for (rank, body) in self.all() {
            body.notes.host.iter().for_each(|host| writer.rank(RankId(rank), host).unwrap());
            body.events().for_each(|event| writer.event(event).unwrap());
        }
        writer.finish().unwrap();
        file
    }

    pub fn text(&self, format: Format) -> String {
        std::fs::read_to_string(self.export(format, Vec::new())).unwrap()
    }

    pub fn csv(&self) -> String {
        self.text(Format::Csv)
    }
}

pub fn own(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(path)
}

/// Skips a test that lacks `what`, except in CI.
pub fn have(what: &str, present: bool) -> Option<()> {
    if !present {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "{what} is missing");
        eprintln!("skipped: {what} is not here");
    }
    present.then_some(())
}

pub fn shared(name: &str) -> Option<PathBuf> {
    let path = own("../../../../shared/traces").join(name);
    have(&path.display().to_string(), path.exists()).map(|()| path)
}

/// What one of the scripts beside these tests prints, if Python has `package`.
pub fn python(package: &str, script: &str, verb: &str, path: &Path) -> Option<String> {
    let found = Command::new("python3").args(["-c", &format!("import {package}")]).output();
    have(package, found.is_ok_and(|output| output.status.success()))?;
    let output = Command::new("python3").arg(own(script)).arg(verb).arg(path).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Some(String::from_utf8(output.stdout).unwrap())
}
