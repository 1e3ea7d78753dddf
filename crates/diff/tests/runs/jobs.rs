//! Made-up jobs whose ranks all make the same calls, each on a node of its own.

use std::fmt::Write;

use fastrand::Rng;
use ripplecast_formats::{Clocks, ImportOptions, import};
use ripplecast_trace::MemoryTrace;

use crate::Recorded;

pub const RANKS: usize = 8;
const CALL_NS: i64 = 300;

/// Each has its region. Times are in milliseconds, and a rank with none skips the operation.
#[derive(Clone, Copy)]
pub enum Op {
    Compute(&'static str, [f64; RANKS]),
    Write(&'static str, [f64; RANKS]),
    /// It ends so long after the last entry.
    Collective(&'static str, &'static str, f64),
    PostSum(&'static str, f64),
    /// With the bytes that go round a ring, and their time in flight to each rank.
    PostHalo(&'static str, u64, [f64; RANKS]),
    WaitAll(&'static str),
    /// The same by tests, with such pauses between them.
    PollAll(&'static str, f64),
}

pub fn all(ms: f64) -> [f64; RANKS] {
    [ms; RANKS]
}

pub fn first(ranks: usize, ms: f64) -> [f64; RANKS] {
    std::array::from_fn(|rank| if rank < ranks { ms } else { 0. })
}

#[derive(Default)]
struct Rank {
    rows: String,
    now_ns: i64,
    /// When each open request is complete.
    due_ns: Vec<i64>,
}

/// The table of a job whose steps, from 1 on, each end with a sum. `noise` is the seed of their scatter.
pub fn table(steps: u32, noise: u64, ops: impl Fn(u32) -> Vec<Op>) -> String {
    let (mut ranks, mut rng) = (<[Rank; RANKS]>::default(), Rng::with_seed(noise));
    let ns = |ms: f64| (1e6 * ms) as i64;
    for step in 1..=steps {
        for op in ops(step).into_iter().chain([Op::Collective("allreduce", "sum", 0.02)]) {
            let entries_ns = ranks.each_ref().map(|rank| rank.now_ns);
            let last_ns = entries_ns.into_iter().max().unwrap();
            for (at, Rank { rows, now_ns, due_ns }) in ranks.iter_mut().enumerate() {
                let (start_ns, request) = (*now_ns, due_ns.len());
                let mut row = |op: &str, region: &str, end_ns: i64, rest: &str| {
                    writeln!(rows, "{at},{at},{step},{op},{region},{now_ns},{end_ns},{rest}")
                        .unwrap();
                    *now_ns = end_ns;
                };
                let mut after = |ms: f64| start_ns + ns(ms * (1. + 0.004 * rng.f64()));
                let open = || Vec::from_iter((0..request).map(|at| at.to_string())).join(" ");
                match op {
                    Op::Compute(_, ms) | Op::Write(_, ms) if ms[at] == 0. => {}
                    Op::Compute(region, ms) => row("compute", region, after(ms[at]), ",,"),
                    Op::Write(region, ms) => row("MPI_File_write", region, after(ms[at]), ",,"),
                    Op::Collective(name, region, ms) => row(name, region, last_ns + ns(ms), ",8,"),
                    Op::PostSum(region, ms) => {
                        row("iallreduce", region, start_ns + CALL_NS, &format!(",8,{request}"));
                        due_ns.push(last_ns + ns(ms));
                    }
                    Op::PostHalo(region, bytes, ms) => {
                        let [from, to] = [RANKS - 1, 1].map(|by| (at + by) % RANKS);
                        row(
                            "irecv",
                            region,
                            start_ns + CALL_NS,
                            &format!("{from},{bytes},{request}"),
                        );
                        let rest = format!("{to},{bytes},{}", request + 1);
                        row("isend", region, start_ns + 2 * CALL_NS, &rest);
                        due_ns.extend([entries_ns[from] + CALL_NS + ns(ms[at]), 0]);
                    }
                    Op::PollAll(region, pause_ms) => {
                        let (last_due_ns, mut test_ns) =
                            (due_ns.drain(..).max().unwrap(), start_ns);
                        while test_ns < last_due_ns {
                            row("test", region, test_ns + CALL_NS, ",,");
                            test_ns += CALL_NS + ns(pause_ms);
                            row("compute", region, test_ns, ",,");
                        }
                        row("test", region, test_ns + CALL_NS, &format!(",,{}", open()));
                    }
                    Op::WaitAll(region) => {
                        let end_ns = due_ns.drain(..).fold(start_ns, i64::max) + CALL_NS;
                        row("wait", region, end_ns, &format!(",,{}", open()));
                    }
                }
            }
        }
    }
    let rows = ranks.map(|rank| rank.rows).concat();
    format!("rank,node,step,op,region,start_ns,end_ns,peer,bytes,request\n{rows}")
}

pub fn job(steps: u32, noise: u64, ops: impl Fn(u32) -> Vec<Op>) -> Recorded {
    imported(&table(steps, noise, ops))
}

pub fn imported(table: &str) -> Recorded {
    let (file, trace) =
        (tempfile::Builder::new().suffix(".csv").tempfile().unwrap(), MemoryTrace::default());
    std::fs::write(file.path(), table).unwrap();
    let options = ImportOptions { clocks: Some(Clocks::Agree), ..ImportOptions::default() };
    import(file.path(), &options, &trace, &|_| ()).unwrap();
    Recorded::of(&trace)
}
