//! Measures how far restarts move the time that noise adds, against one unbroken clock:
//! `restart_error PATTERN RANKS STEPS SEEDS JITTER...`, or a trace's path in place of the first three.
//! Each of the last is the text of a `--jitter` flag. It prints the mean error, with its standard error.

mod common;

use std::error::Error;
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_sim::{MemoryGraph, Model, Outline, Scenario, Task, partition, run_alone};

type Failure = Box<dyn Error + Send + Sync>;

fn model(graph: &MemoryGraph, flags: &[(&str, &str)]) -> Result<Arc<Model>, Failure> {
    let mut scenario = Scenario::default();
    flags.iter().try_for_each(|(flag, text)| scenario.add_flag(flag, text))?;
    Ok(Arc::new(Model::new(graph.plan.clone(), &scenario)?))
}

fn total_ns(graph: &MemoryGraph, flags: &[(&str, &str)]) -> Result<f64, Failure> {
    let model = model(graph, flags)?;
    let task = Arc::new(Task::new(&model, 0..graph.plan.windows.len() as u32, 1));
    let output = run_alone(partition(&model, &task, 0, None)?, graph)?;
    Ok(Outline::join(&model, &output.tallies[0])?.total().0 as f64)
}

fn measure(graph: &MemoryGraph, jitter: &str, seeds: u32) -> Result<String, Failure> {
    let usual = model(graph, &[("jitter", jitter)])?;
    let segments = usual.segments().len();
    if segments == 1 && !usual.draws_from_waits() {
        return Ok("one clock".to_owned());
    }
    let both = |seed: u32| -> Result<[f64; 2], Failure> {
        let seed = seed.to_string();
        let flags = |clock| [("jitter", jitter), ("seed", &*seed), ("noise-clock", clock)];
        Ok([total_ns(graph, &flags("exact"))?, total_ns(graph, &flags("restarted"))?])
    };
    let pairs = (0..seeds).into_par_iter().map(both).collect::<Result<Vec<_>, _>>()?;
    let (count, quiet_ns) = (f64::from(seeds), total_ns(graph, &[])?);
    let added_ns = pairs.iter().map(|[exact, _]| exact).sum::<f64>() / count - quiet_ns;
    let errors = pairs.iter().map(|[exact, restarted]| 100. * (restarted - exact) / added_ns);
    let mean = errors.clone().sum::<f64>() / count;
    let variance = errors.map(|error| (error - mean).powi(2)).sum::<f64>() / (count - 1.);
    Ok(format!(
        "{segments:4} segments, adds {:8.2}%, error {mean:+6.2}% ± {:.2}",
        100. * added_ns / quiet_ns,
        (variance / count).sqrt()
    ))
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (trace, [seeds, jitters @ ..]) = common::trace(&arguments)? else {
        return Err("give the number of seeds, and each --jitter flag's text".into());
    };
    let built = ripplecast_graph::build_in_memory(&trace)?;
    drop(trace);
    let graph = MemoryGraph::encoded(built.plan, built.tiles);
    for jitter in jitters {
        let found = measure(&graph, jitter, seeds.parse()?).map_err(|error| error.to_string())?;
        println!("{:56} {found}", jitter.replace('\n', ";"));
    }
    Ok(())
}
