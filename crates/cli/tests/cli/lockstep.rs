//! Imports made-up jobs whose ranks work and then all meet.

use std::fmt::Write;
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::support::Site;

/// A step if it is marked, an operation, its region, and its milliseconds.
pub type Piece = (Option<u32>, &'static str, &'static str, f64);

/// A round that ends in this region has another call than the others.
pub const OUTPUT: &str = "output";

/// From 0 to 1.
fn drawn(key: impl Hash) -> f64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish() as f64 / u64::MAX as f64
}

/// A marked step of 20 ms of dynamics and 30 of physics, times `pace`.
pub fn model(step: u32, pace: f64) -> Vec<Piece> {
    [("run/dyn", 20.), ("run/phys", 30.)]
        .map(|it| (Some(step), "compute", it.0, it.1 * pace))
        .into()
}

/// `work` takes a rank and a round, from 1 on. Gives the job's length in nanoseconds.
pub fn import(
    site: &Site,
    name: &str,
    [ranks, rounds]: [u32; 2],
    host: impl Fn(u32) -> String,
    work: impl Fn(u32, u32) -> Vec<Piece>,
) -> f64 {
    let start_ns = (1e15 * drawn(name)) as i64;
    let (mut rows, mut met_ns) = (vec![String::new(); ranks as usize], start_ns);
    let mut row = |rank: u32, (step, op, region, _): Piece, [from_ns, to_ns]: [i64; 2]| {
        let (host, step) = (host(rank), step.map_or(String::new(), |it| it.to_string()));
        writeln!(rows[rank as usize], "{rank},{host},{step},{op},{region},{from_ns},{to_ns}")
            .unwrap();
    };
    for round in 1..=rounds {
        let entries = Vec::from_iter((0..ranks).map(|rank| {
            work(rank, round).into_iter().fold((None, met_ns), |(_, now_ns), piece| {
                let ms = piece.3 * (1. + 0.004 * drawn((name, rank, now_ns)));
                let end_ns = now_ns + (1e6 * ms) as i64;
                row(rank, piece, [now_ns, end_ns]);
                (Some(piece), end_ns)
            })
        }));
        met_ns = entries.iter().map(|it| it.1).max().unwrap() + 20_000;
        for (rank, (last, entry_ns)) in (0..).zip(entries) {
            let meeting = match last.unwrap() {
                (step, _, OUTPUT, _) => (step, "barrier", OUTPUT, 0.),
                (step, ..) => (step, "allreduce", "sum", 0.),
            };
            row(rank, meeting, [entry_ns, met_ns]);
        }
    }
    let table = format!("rank,node,step,op,region,start_ns,end_ns\n{}", rows.concat());
    std::fs::write(site.path("job.csv"), table).unwrap();
    site.text(&format!("import job.csv --name {name}"));
    (met_ns - start_ns) as f64
}
