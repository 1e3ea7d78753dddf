//! Runs a program under a real MPI, through `interpreter.c`.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::Fault;
use crate::program::{Call, Collective, Instruction, Message, Polling, Program};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mpi {
    OpenMpi,
    Mpich,
}

/// The interpreter, compiled for one MPI.
pub struct Interpreter {
    mpi: Mpi,
    path: PathBuf,
}

impl Interpreter {
    pub fn build(mpi: Mpi, folder: &Path) -> Result<Self> {
        let suffix = if mpi == Mpi::OpenMpi { "openmpi" } else { "mpich" };
        let (source, path) = (folder.join("interpreter.c"), folder.join(suffix));
        std::fs::write(&source, include_str!("interpreter.c"))?;
        let compiler = format!("mpicc.{suffix}");
        let built =
            Command::new(&compiler).args(["-O1", "-g", "-o"]).args([&path, &source]).output();
        let built = built.with_context(|| format!("cannot run {compiler}"))?;
        ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
        Ok(Self { mpi, path })
    }

    /// The words that run the program that [`listing`] wrote to `file`.
    pub fn command(&self, ranks: u32, file: &Path) -> Vec<String> {
        let launcher = match self.mpi {
            Mpi::OpenMpi => {
                "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none \
                 --mca btl self,vader --mca mpi_yield_when_idle 1"
            }
            Mpi::Mpich => "mpirun.mpich",
        };
        let words = launcher.split(' ').map(str::to_owned).chain(["-n".into(), ranks.to_string()]);
        words.chain([&self.path, file].map(|path| path.display().to_string())).collect()
    }
}

/// The program as the interpreter reads it. A line is a rank, or -1 for all, a word, a region, and
/// a counted list of numbers. Without `marks`, the program tells the recorder no steps or regions.
pub fn listing(program: &Program, fault: Option<&Fault>, marks: bool) -> String {
    let mut text = String::new();
    let mut line = |rank: i64, word: &str, region: &str, numbers: Vec<i64>| {
        let region = if region.is_empty() { "-" } else { region };
        let _ = write!(text, "{rank} {word} {region} {}", numbers.len());
        numbers.iter().for_each(|number| _ = write!(text, " {number}"));
        text.push('\n');
    };
    line(-1, "marks", "", vec![marks.into()]);
    for comm in &program.communicators {
        let first_group = comm.first_group.unwrap_or(0) as i64;
        line(-1, "comm", "", [vec![first_group], widen(&comm.members)].concat());
    }
    match fault {
        Some(Fault::Stall { ranks, region, visits, extra_ns }) => {
            let numbers = [vec![*extra_ns], widen(visits)].concat();
            ranks.iter().for_each(|&rank| line(rank.into(), "stall", region, numbers.clone()));
        }
        Some(Fault::Slow { ranks, percent }) => {
            ranks.iter().for_each(|&rank| line(rank.into(), "slow", "", vec![(*percent).into()]));
        }
        Some(Fault::Network { .. } | Fault::Pace { .. } | Fault::FileSystem { .. }) | None => {}
    }
    for (rank, code) in (0..).zip(&program.code) {
        for Instruction { call, region } in code {
            let (word, numbers) = spell(call);
            line(rank, word, region, numbers);
        }
    }
    text
}

fn widen(numbers: &[u32]) -> Vec<i64> {
    numbers.iter().copied().map(i64::from).collect()
}

fn spell(call: &Call) -> (&'static str, Vec<i64>) {
    // The two special peers become -1 and -2.
    let one =
        |m: &Message| vec![(m.peer as i32).into(), m.tag.into(), m.comm as i64, m.bytes as i64];
    let both = |first: i64, sends: &[Message], receives: &[Message]| {
        let messages = sends.iter().chain(receives).flat_map(one);
        [first, sends.len() as i64].into_iter().chain(messages).collect()
    };
    let number = |optional: &Option<u32>| vec![optional.map_or(-1, i64::from)];
    let pauses = |polling: &Polling| vec![polling.first_pause_ns, polling.longest_pause_ns];
    match call {
        Call::Step(step) => ("step", number(step)),
        Call::Compute(length_ns) => ("compute", vec![*length_ns]),
        Call::Send(mode, to, request) => {
            ("send", [one(to), number(request), vec![*mode as i64]].concat())
        }
        Call::Recv(from, request) => ("recv", [one(from), number(request)].concat()),
        Call::Sendrecv(to, from) => ("sendrecv", [one(to), one(from)].concat()),
        Call::Start(sends, receives, first) => ("start", both((*first).into(), sends, receives)),
        Call::Alltoallv(comm, sends, receives) => {
            ("alltoallv", both(*comm as i64, sends, receives))
        }
        Call::Waitall(requests) => ("waitall", widen(requests)),
        Call::Waitany(requests) => ("waitany", widen(requests)),
        Call::Testall(requests, polling) => {
            ("testall", [pauses(polling), widen(requests)].concat())
        }
        Call::Probe(from, None) => ("probe", one(from)),
        Call::Probe(from, Some(polling)) => ("iprobe", [one(from), pauses(polling)].concat()),
        Call::Mprobe(from) => ("mprobe", one(from)),
        Call::Mrecv => ("mrecv", Vec::new()),
        Call::Cancel(request) => ("cancel", vec![(*request).into()]),
        Call::Detach => ("detach", Vec::new()),
        Call::Collective(Collective { pattern, comm, root, bytes }, request) => {
            let numbers = vec![(*root).into(), *pattern as i64, *comm as i64, *bytes as i64];
            ("collective", [numbers, number(request)].concat())
        }
        Call::SkipIfTag(tag, count) => ("skip", vec![(*tag).into(), *count as i64]),
        Call::Back(count) => ("back", vec![*count as i64]),
    }
}
