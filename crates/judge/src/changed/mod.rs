//! Scores the what-ifs that change a program or its placement. The truth is the program run again with the change.

mod deadlocks;
mod halos;
mod rewrite;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::Result;
use fastrand::Rng;

pub use self::deadlocks::{MergeScore, Verdict, score_merge};
pub use self::halos::{Halo, Style};
use crate::execute::try_execute;
use crate::generate::pick;
use crate::machine::Link;
use crate::program::{Call, Instruction, Program};
use crate::{Machine, Product, Scale, Shape, execute, generate};

/// Steps are short, so that communication matters.
const SCALE: Scale = Scale { ranks: 4..=64, steps: 12..=30, work_ns: 20_000..=1_000_000 };
/// A change of less than this share of the run is not scored, unless more is predicted.
const LEAST_SHARE: f64 = 0.01;
/// The judge has no other form of these calls.
const FIXED_EXCHANGES: [&str; 3] = ["alltoallv", "mprobe", "bsend"];

/// The same overlaps, asked by a user who knows that the executor moves messages during compute. They are not among "All".
const TOLD: [&str; 2] = ["told overlap of exchanges", "told overlap of collectives"];
/// Nor is a placement where latency scatters as it does between virtual machines.
const SCATTERED: [&str; 2] = ["place, where latency scatters", "place, where messages queue"];

/// One change to one program. Times are changes of the total.
#[derive(Clone, Debug)]
pub struct ChangeScore {
    pub seed: u64,
    pub kind: &'static str,
    pub flags: Vec<String>,
    pub features: Vec<&'static str>,
    pub total_ns: i64,
    pub true_ns: i64,
    /// With its range, or else why there is none to score.
    pub predicted: Result<(i64, [i64; 2]), String>,
}

impl ChangeScore {
    pub fn counts(&self) -> bool {
        let matters = |ns: i64| ns.abs() as f64 >= LEAST_SHARE * self.total_ns as f64;
        matters(self.true_ns) || self.predicted.as_ref().map_or(true, |own| matters(own.0))
    }

    /// As a share of the true change.
    pub fn error(&self) -> f64 {
        let off_ns = self.predicted.as_ref().map_or(self.true_ns, |own| own.0 - self.true_ns);
        off_ns.abs() as f64 / self.true_ns.abs().max(1) as f64
    }

    /// Likewise.
    pub fn width(&self) -> f64 {
        let width_ns = self.predicted.as_ref().map_or(0, |(_, [low, high])| high - low);
        width_ns as f64 / self.true_ns.abs().max(1) as f64
    }

    pub fn holds(&self) -> bool {
        self.predicted.as_ref().is_ok_and(|(_, [low, high])| {
            self.error() <= 0.1 || (low..=high).contains(&&self.true_ns)
        })
    }
}

impl fmt::Display for ChangeScore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = |ns: i64| 100. * ns as f64 / self.total_ns as f64;
        let flags: String = self.flags.join(" ").chars().take(60).collect();
        write!(
            f,
            "{}: {}: {flags} on {:?} is {:+.2}%, ",
            self.seed,
            self.kind,
            self.features,
            percent(self.true_ns)
        )?;
        match &self.predicted {
            &Ok((ns, [low, high])) => {
                write!(
                    f,
                    "said {:+.2}% in {:+.2}% to {:+.2}%",
                    percent(ns),
                    percent(low),
                    percent(high)
                )
            }
            Err(cause) => f.write_str(cause),
        }
    }
}

/// A seed's program, with its scatter drawn once and for all, since a change moves the places that draw it.
fn program_of(seed: u64, rng: &mut Rng) -> Program {
    let mut program = generate(seed, SCALE);
    let scatter = std::mem::take(&mut program.scatter);
    for instruction in program.code.iter_mut().flatten() {
        if let Call::Compute(ns) = &mut instruction.call {
            *ns = (*ns as f64 * (1. + scatter * rng.f64())) as i64;
        }
    }
    program
}

#[derive(Clone)]
struct Change {
    kind: &'static str,
    flags: [String; 2],
    program: Program,
    machine: Machine,
}

/// Those that the program and the machine allow.
fn changes(program: &Program, machine: &Machine, rng: &mut Rng) -> Vec<Change> {
    let mut all = Vec::new();
    let mut add =
        |kind, [flag, text]: [&str; 2], make: &dyn Fn(&mut Program, &mut Machine) -> Option<()>| {
            let (mut program, mut machine) = (program.clone(), machine.clone());
            if make(&mut program, &mut machine).is_some() {
                all.push(Change { kind, flags: [flag, text].map(String::from), program, machine });
            }
        };
    let has = |region| (0..program.ranks()).any(|rank| program.visits(rank, region) > 0);
    let percent = pick(rng, &[100, 100, 80, 30]);
    let overlap = |region| {
        move |own: &mut Program, _: &mut Machine| {
            rewrite::overlap(own, region, f64::from(percent) / 100.);
            Some(())
        }
    };
    if has("halo") && !FIXED_EXCHANGES.iter().any(|it| program.features.contains(it)) {
        add(
            "overlap of exchanges",
            ["--overlap", &format!("region=halo,share={percent}%")],
            &overlap("halo"),
        );
        add(
            TOLD[0],
            ["--overlap", &format!("region=halo,share={percent}%,progress=async")],
            &overlap("halo"),
        );
        let every = pick(rng, &[2, 3, 4, 8]);
        add("merge", ["--merge", &format!("region=halo,every={every}")], &|own, _| {
            rewrite::merge(own, "halo", every)
        });
    }
    if has("sum") && !["fence", "write_all"].iter().any(|it| program.features.contains(it)) {
        add(
            "overlap of collectives",
            ["--overlap", &format!("region=sum,share={percent}%")],
            &overlap("sum"),
        );
        add(
            TOLD[1],
            ["--overlap", &format!("region=sum,share={percent}%,progress=async")],
            &overlap("sum"),
        );
        let keep = pick(rng, &[None, None, Some(2), Some(5)]);
        let text =
            format!("region=sum{}", keep.map_or(String::new(), |keep| format!(",keep={keep}")));
        add("drop", ["--drop", &text], &|own, _| {
            rewrite::drop(own, "sum", keep);
            Some(())
        });
    }

    let (ranks, nodes) = (program.ranks(), program.ranks().div_ceil(machine.ranks_per_node));
    let (each, mut shuffled) =
        (pick(rng, &[1, 2, 4, 8, 32]), Vec::from_iter((0..ranks).map(|it| machine.node(it))));
    rng.shuffle(&mut shuffled);
    let (text, placement) = match rng.u32(..3) {
        0 => (format!("per-node={each}"), (0..ranks).map(|rank| rank / each).collect()),
        1 => ("order=cyclic".to_owned(), (0..ranks).map(|rank| rank % nodes).collect()),
        _ => (
            format!("hosts={}", Vec::from_iter(shuffled.iter().map(u32::to_string)).join(",")),
            shuffled,
        ),
    };
    add("place", ["--place", &text], &|_, own| {
        own.placement.clone_from(&placement);
        Some(())
    });

    let (half, is_top, extra_us) = (nodes / 2, rng.bool(), pick(rng, &[2, 20, 100]));
    let topology = format!(
        "SwitchName=a Nodes=[0-{}]\\nSwitchName=b Nodes=[{half}-{}]\\nSwitchName=top Switches=a,b",
        half.max(1) - 1,
        nodes - 1
    );
    let text = format!(
        "switch={},latency=+{extra_us}us,topology=\"{topology}\"",
        if is_top { "top" } else { "a" }
    );
    add("switch", ["--network", &text], &|_, own| {
        let branch = |node| if node >= half { u32::MAX } else { node * u32::from(!is_top) };
        own.slow_switch = Some(((0..nodes).map(branch).collect(), 1000 * extra_us));
        (nodes > 1).then_some(())
    });
    all
}

/// A seed's program and machine, and the changes that it is scored on. A farm has none, since its calls follow its times.
fn drawn(seed: u64) -> Option<(Program, Machine, Vec<Change>)> {
    let rng = &mut Rng::with_seed(seed ^ 0x6368_616e);
    let (program, machine) = (program_of(seed, rng), Machine::draw(seed));
    let changes = (program.shape != Shape::Farm).then(|| changes(&program, &machine, rng))?;
    Some((program, machine, changes))
}

/// Writes the event tables of a seed's program as it is, and with each change that does not deadlock.
pub fn save_changes(seed: u64, folder: &Path) -> Result<()> {
    let Some((program, machine, changes)) = drawn(seed) else { return Ok(()) };
    execute(&program, &machine, None).table.save(&folder.join("unchanged.csv"))?;
    for Change { kind, program, machine, .. } in changes {
        if let Some(done) = try_execute(&program, &machine) {
            done.table.save(&folder.join(format!("{}.csv", kind.replace(' ', "-"))))?;
        }
    }
    Ok(())
}

/// Predicts each change to a seed's program from one recording of it, and its placement from one on a network that scatters too.
pub fn score_changes(product: &Product, seed: u64) -> Result<Vec<ChangeScore>> {
    let Some((program, machine, changes)) = drawn(seed) else { return Ok(Vec::new()) };
    // A recording on one node says nothing of that network.
    if program.ranks() <= machine.ranks_per_node {
        return score(product, (seed, &program, &machine), changes);
    }
    let rng = &mut Rng::with_seed(seed ^ 0x7363_6174);
    let latency_ns = pick(rng, &[10_000, 50_000, 500_000]);
    let scatter_ns = latency_ns * pick(rng, &[1, 2, 4]) / 2;
    let nodes = |own: &Machine| (0..program.ranks()).map(|rank| own.node(rank)).collect();
    let scattering = |own: &Machine| Machine {
        placement: nodes(own),
        off_node: Link { latency_ns, ..own.off_node },
        scatter_ns,
        ..own.clone()
    };
    // On half of them the scatter is queueing, and follows the number of messages between nodes.
    let is_queueing = rng.bool();
    let placed = changes.iter().filter(|it| it.kind == "place").map(|it| {
        let mut own = scattering(&it.machine);
        let [old, new] = [&machine, &own].map(|machine| messages_between_nodes(&program, machine));
        if is_queueing && old > 0 {
            own.scatter_ns = scatter_ns * new.min(4 * old) / old;
        }
        Change { kind: SCATTERED[usize::from(is_queueing)], machine: own, ..it.clone() }
    });
    let placed = placed.collect();
    let plain = score(product, (seed, &program, &machine), changes)?;
    Ok([plain, score(product, (seed, &program, &scattering(&machine)), placed)?].concat())
}

fn messages_between_nodes(program: &Program, machine: &Machine) -> i64 {
    let of_rank = |(rank, mut code): (u32, Vec<Instruction>)| {
        let sends = code.iter_mut().flat_map(|it| rewrite::sends(&mut it.call));
        sends.filter(|it| machine.node(it.peer) != machine.node(rank)).count() as i64
    };
    (0..).zip(program.code.iter().cloned()).map(of_rank).sum()
}

fn score(
    product: &Product,
    (seed, program, machine): (u64, &Program, &Machine),
    changes: Vec<Change>,
) -> Result<Vec<ChangeScore>> {
    let recorded = execute(program, machine, None);
    let name = format!("changed-{seed}-{}", machine.scatter_ns);
    match machine.scatter_ns {
        0 => product.import(&recorded.table, &name)?,
        _ => product.import_with_true_clocks(&recorded.table, &name)?,
    };
    let score = |Change { kind, flags, program: changed, machine }| {
        let (total_ns, flags) = (recorded.total_ns(), Vec::from(flags));
        let predicted =
            product.predict(&name, &flags).map(|(ns, range, _)| (ns, range.unwrap_or([ns; 2])));
        // The product should have refused a deadlock.
        let truth = try_execute(&changed, &machine).map(|it| it.total_ns());
        let (true_ns, predicted) = match (truth, predicted) {
            (Some(ns), predicted) => {
                (ns - total_ns, predicted.map_err(|it| format!("refused: {it}")))
            }
            (None, Ok(_)) => (0, Err("predicted, but it deadlocks".to_owned())),
            (None, Err(_)) => return None,
        };
        let features = program.features.clone();
        Some(ChangeScore { seed, kind, flags, features, total_ns, true_ns, predicted })
    };
    let scores = changes.into_iter().filter_map(score).collect();
    product.ask(&["delete", &name])?;
    Ok(scores)
}

/// A line for each kind of change and one for all. Also says whether 98% hold, with a median range of under half the change.
pub fn summarise_changes(scores: &[ChangeScore]) -> (String, bool) {
    let mut rows = BTreeMap::<&str, Vec<&ChangeScore>>::new();
    for score in scores.iter().filter(|it| it.counts()) {
        let all = [
            (!TOLD.contains(&score.kind), "All"),
            (!score.kind.starts_with("overlap"), "All, with told overlaps"),
        ];
        let all =
            all.into_iter().filter(|it| it.0 && !SCATTERED.contains(&score.kind)).map(|it| it.1);
        all.chain([score.kind]).for_each(|row| rows.entry(row).or_default().push(score));
    }
    let (mut text, mut meets_the_aim) = (String::new(), false);
    for (row, scores) in rows {
        let median = |of: fn(&ChangeScore) -> f64| {
            let mut all = Vec::from_iter(scores.iter().map(|it| of(it)));
            all.sort_by(f64::total_cmp);
            100. * all[all.len() / 2]
        };
        let (held, near) = (
            scores.iter().filter(|it| it.holds()).count(),
            scores.iter().filter(|it| it.error() <= 0.1).count(),
        );
        let (count, error, width) =
            (scores.len(), median(ChangeScore::error), median(ChangeScore::width));
        text += &format!(
            "{row}: {held} of {count} hold, {near} within 10%; at the median {error:.1}% off, in a range of {width:.0}% of the change\n"
        );
        meets_the_aim |= row == "All" && 100 * held >= 98 * count && width < 50.;
    }
    (text, meets_the_aim)
}
