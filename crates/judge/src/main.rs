//! Runs trials in bulk, and prints each flaw and then the counts. docs/accuracy.md has the method.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use rayon::prelude::*;
use ripplecast_judge::trial::{self, JobKind, Trial};
use ripplecast_judge::{
    Answers, Case, Checker, Counts, Course, Disguise, Interpreter, Mixed, Mpi, Pair, PairScore,
    Product, examine, save_changes, score_changes, score_merge, summarise_changes,
};

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Runs the seeds' programs under the executor
    Simulated {
        ripplecast: PathBuf,
        /// Such as 0..1999 with both ends included, or one seed
        #[arg(value_parser = seeds)]
        seeds: Range<u64>,
    },
    /// Records them one at a time: even seeds under Open MPI, and odd ones under MPICH
    Real {
        ripplecast: PathBuf,
        #[arg(value_parser = seeds)]
        seeds: Range<u64>,
    },
    /// Scores the dates and prices that `diagnose` gives to faults of random shapes, with a line for each seed
    Courses {
        ripplecast: PathBuf,
        #[arg(value_parser = seeds)]
        seeds: Range<u64>,
    },
    /// Scores `diff` on two runs of each seed's program, with known changes
    Pairs {
        ripplecast: PathBuf,
        #[arg(value_parser = seeds)]
        seeds: Range<u64>,
    },
    /// Scores --overlap, --drop, --merge, --place and --network switch= against each seed's program, so changed
    Changes {
        ripplecast: PathBuf,
        #[arg(value_parser = seeds)]
        seeds: Range<u64>,
    },
    /// Checks that --merge is refused exactly if the merged program deadlocks, on programs that post in any order
    Merges {
        ripplecast: PathBuf,
        #[arg(value_parser = seeds)]
        seeds: Range<u64>,
        /// Runs even seeds under Open MPI and odd ones under MPICH, and not under the executor
        #[arg(long)]
        real: bool,
    },
    /// Writes a seed's event tables and its listing for a real MPI, and prints its truth.
    /// mixed.csv has the faults that `diagnose` is scored on, and unchanged.csv is what `changes` predicts from
    Show { seed: u64, folder: PathBuf },
    /// Checks the claims about any trace: those of `diagnose`, `stalls`, and `why` for some steps
    Check {
        ripplecast: PathBuf,
        trace: PathBuf,
        /// For `import`
        #[arg(allow_hyphen_values = true)]
        flags: Vec<String>,
    },
    /// Scores the answers about any trace against a truth in JSON, and prints a report in JSON
    Examine { ripplecast: PathBuf, trace: PathBuf, truth: String },
}

fn seeds(text: &str) -> Result<Range<u64>> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    Ok(first.parse()?..last.parse::<u64>()? + 1)
}

fn main() -> Result<ExitCode> {
    let trials: Vec<Trial> = match Command::parse() {
        Command::Simulated { ripplecast, seeds } => {
            let product = Product::start(&ripplecast)?;
            let run = |seed| trial::simulated(&product, seed);
            seeds.par_bridge().map(run).inspect(print_flaws).collect()
        }
        Command::Real { ripplecast, seeds } => {
            let product = Product::start(&ripplecast)?;
            let build = |mpi| Interpreter::build(mpi, product.folder());
            let interpreters = [build(Mpi::OpenMpi)?, build(Mpi::Mpich)?];
            let run = |seed| trial::real(&product, &interpreters[seed as usize % 2], seed);
            seeds.map(run).inspect(print_flaws).collect()
        }
        Command::Courses { ripplecast, seeds } => {
            return courses(&Product::start(&ripplecast)?, seeds);
        }
        Command::Pairs { ripplecast, seeds } => return pairs(&Product::start(&ripplecast)?, seeds),
        Command::Changes { ripplecast, seeds } => {
            return changes(&Product::start(&ripplecast)?, seeds);
        }
        Command::Merges { ripplecast, seeds, real } => {
            return merges(&Product::start(&ripplecast)?, seeds, real);
        }
        Command::Show { seed, folder } => return show(seed, folder).map(|()| ExitCode::SUCCESS),
        Command::Check { ripplecast, trace, flags } => {
            let (product, trace) = (Product::start(&ripplecast)?, trace.canonicalize()?);
            let words = ["import", trace.to_str().context("the path is not UTF-8")?, "--name", "t"];
            product
                .ask(&Vec::from_iter(words.into_iter().chain(flags.iter().map(String::as_str))))?;
            let rejected = Checker::all(&product.about("t"))?;
            rejected.iter().for_each(|claim| println!("{claim}"));
            return Ok(u8::from(!rejected.is_empty()).into());
        }
        Command::Examine { ripplecast, trace, truth } => {
            let truth = serde_json::from_str(&truth).context("the truth does not parse")?;
            let product = Product::start(&ripplecast)?;
            product.ask(&["import", &trace.canonicalize()?.to_string_lossy(), "--name", "t"])?;
            println!("{}", serde_json::to_string(&examine(&product.about("t"), &truth))?);
            return Ok(ExitCode::SUCCESS);
        }
    };
    let counts = Counts::from_iter(trials.iter().map(|trial| trial.outcome));
    println!("\n{counts}");
    print_details(&trials);
    Ok(u8::from(!counts.meet_the_aim()).into())
}

fn pairs(product: &Product, seeds: Range<u64>) -> Result<ExitCode> {
    let score = |seed| {
        let pair = Pair::draw(seed);
        let score = pair.score(product, seed).with_context(|| format!("seed {seed}"))?;
        if !score.holds() {
            let percent = 100. * score.right_share.unwrap_or(0.);
            println!(
                "{seed}: {percent:.0}% right; {pair}\n  said {}",
                score.findings.join("\n  said ")
            );
        }
        Ok(score)
    };
    let scores: Vec<PairScore> = seeds.par_bridge().map(score).collect::<Result<_>>()?;
    let mut rows = BTreeMap::<&str, Vec<&PairScore>>::new();
    for score in &scores {
        let all = if score.kinds.is_empty() { "No change" } else { "Any change" };
        score.kinds.iter().chain([&all]).for_each(|row| rows.entry(row).or_default().push(score));
    }
    for (row, scores) in rows {
        let (held, count) = (scores.iter().filter(|it| it.holds()).count(), scores.len());
        let right =
            scores.iter().map(|it| it.right_share.unwrap_or(it.holds().into())).sum::<f64>();
        println!(
            "{row}: {held} of {count} hold; {:.1}% right in the mean",
            100. * right / count as f64
        );
    }
    let apart = scores.iter().filter(|it| it.right_share.is_some() && it.holds_apart());
    println!("With each run's changes made apart from the other's, {} hold", apart.count());
    let named = Vec::from_iter(scores.iter().filter_map(|score| score.names_links));
    println!("Links named in {} of {}", named.iter().filter(|&&it| it).count(), named.len());
    let others = scores.iter().filter(|score| score.names_links != Some(true));
    let blamed = others.filter(|score| score.causes.iter().any(|cause| cause == "links"));
    println!("Links named that did not change: {}", blamed.count());
    println!(
        "Findings that oppose their price: {}",
        scores.iter().map(|it| it.contradictions).sum::<usize>()
    );
    Ok(u8::from(10 * scores.iter().filter(|it| it.holds()).count() < 9 * scores.len()).into())
}

fn merges(product: &Product, seeds: Range<u64>, is_real: bool) -> Result<ExitCode> {
    let build = |mpi| is_real.then(|| Interpreter::build(mpi, product.folder())).transpose();
    let interpreters = [build(Mpi::OpenMpi)?, build(Mpi::Mpich)?];
    let score = |seed| {
        let mpi = interpreters[seed as usize % 2].as_ref();
        let score = score_merge(product, mpi, seed).with_context(|| format!("seed {seed}"))?;
        if !score.holds() {
            println!("{seed}: {score:?}");
        }
        Ok(score)
    };
    let mut scores: Vec<_> = seeds.par_bridge().map(score).collect::<Result<_>>()?;
    scores.sort_unstable();
    scores.chunk_by(PartialEq::eq).for_each(|same| println!("{} of {:?}", same.len(), same[0]));
    Ok(u8::from(!scores.iter().all(|it| it.holds())).into())
}

fn changes(product: &Product, seeds: Range<u64>) -> Result<ExitCode> {
    let score = |seed| {
        let scores = score_changes(product, seed).with_context(|| format!("seed {seed}"))?;
        scores.iter().filter(|it| it.counts() && !it.holds()).for_each(|miss| println!("{miss}"));
        Ok(scores)
    };
    let scores: Vec<_> = seeds.par_bridge().map(score).collect::<Result<_>>()?;
    let (text, meets_the_aim) = summarise_changes(&scores.concat());
    print!("\n{text}");
    Ok(u8::from(!meets_the_aim).into())
}

fn courses(product: &Product, seeds: Range<u64>) -> Result<ExitCode> {
    let tell = |seed: u64| {
        let (course, name) = (Course::draw(seed), format!("course-{seed}"));
        product.import(&course.table(), &name)?;
        let (telling, text) = course.report(&product.about(&name).diagnose()?);
        product.ask(&["delete", &name])?;
        println!("{text}");
        Ok(telling)
    };
    let mut counts = BTreeMap::<_, usize>::new();
    for telling in seeds.par_bridge().map(tell).collect::<Result<Vec<_>>>()? {
        *counts.entry(telling).or_default() += 1;
    }
    println!("{counts:?}");
    Ok(ExitCode::SUCCESS)
}

fn print_flaws(trial: &Trial) {
    if !trial.is_flawless() {
        println!("{trial}");
    }
}

fn show(seed: u64, folder: PathBuf) -> Result<()> {
    let (case, disguise) = (Case::simulated(seed), trial::disguise_of(seed));
    let (mut table, mut truth) =
        (case.disturbed.table.clone(), case.truth(disguise != Disguise::HiddenMarks));
    disguise.apply(seed, &mut table, &mut truth);
    std::fs::create_dir_all(&folder)?;
    case.undisturbed.table.save(&folder.join("undisturbed.csv"))?;
    case.disturbed.table.save(&folder.join("disturbed.csv"))?;
    table.save(&folder.join("disguised.csv"))?;
    save_changes(seed, &folder)?;
    let mixed = Mixed::draw(seed);
    mixed.execution.table.save(&folder.join("mixed.csv"))?;
    println!("mixed.csv: {mixed}");
    let pair = Pair::draw(seed);
    pair.runs[0].table.save(&folder.join("old.csv"))?;
    pair.runs[1].table.save(&folder.join("new.csv"))?;
    println!("old.csv and new.csv: {pair}");
    std::fs::write(
        folder.join("real.listing"),
        trial::real_listing(seed, &Case::real(seed), true),
    )?;
    println!("{case}\n{:?}\n{:?}", case.machine, case.program.groups);
    println!("disturbed.csv: {:?}\ndisguised.csv ({disguise:?}): {truth:?}", case.truth(true));
    Ok(())
}

fn print_details(trials: &[Trial]) {
    for disguise in Disguise::ALL.into_iter().chain([Disguise::ClockJump]) {
        let tried = trials.iter().filter_map(|trial| trial.disguise.filter(|it| it.0 == disguise));
        let (changed, all) = (tried.clone().filter(|it| it.1).count(), tried.count());
        if all > 0 {
            println!("{disguise:?} changed an answer in {changed} of {all}");
        }
    }
    let found: Vec<bool> = trials.iter().filter_map(|trial| trial.steps_found).collect();
    if !found.is_empty() {
        let right = found.iter().filter(|&&right| right).count();
        println!("Hidden steps were found in {right} of {}", found.len());
    }
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    for prediction in trials.iter().flat_map(|trial| &trial.predictions) {
        rows.entry((prediction.kind, &prediction.flag)).or_default().push(prediction);
    }
    for ((kind, flag), own) in rows {
        let held = own.iter().filter(|it| it.holds()).count();
        let mut errors = Vec::from_iter(own.iter().map(|it| 100.0 * it.error()));
        errors.sort_by(f64::total_cmp);
        let at = |percent: usize| errors[(errors.len() - 1) * percent / 100];
        println!(
            "{kind:?} {flag}: {} predictions, off by {:.2}% of the change at the median, {:.1}% at the 90th \
             percentile and {:.0}% at most; {} by over 10%; {held} hold the truth",
            errors.len(),
            at(50),
            at(90),
            at(100),
            errors.iter().filter(|&&error| error > 10.0).count(),
        );
    }
    for (is_doubted, words) in [(true, "with a caveat"), (false, "without one")] {
        let all =
            trials.iter().flat_map(|it| &it.predictions).filter(|it| it.kind == JobKind::Plain);
        let own = all.filter(|it| it.flag == "--network" && it.is_doubted == is_doubted);
        let (misses, count) = (own.clone().filter(|it| it.is_miss()).count(), own.count());
        if count > 0 {
            println!("--network {words}: {count} predictions; {misses} off by over 10%");
        }
    }
}
