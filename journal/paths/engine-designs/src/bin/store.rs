//! `store FILE PATTERN RANKS STEPS`, or `store FILE TRACE`: builds a graph and writes it.

use ripplecast_synth::Spec;
use ripplecast_trace::MemoryTrace;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let trace = match &arguments[1..] {
        [pattern, ranks, steps] => {
            Spec::new(pattern.parse().unwrap(), ranks.parse().unwrap(), steps.parse().unwrap(), 1)
                .in_memory()
        }
        [path] => {
            let trace = MemoryTrace::default();
            ripplecast_formats::import(path.as_ref(), &Default::default(), &trace, &|_| {})
                .unwrap();
            trace
        }
        _ => panic!("usage: store FILE PATTERN RANKS STEPS, or store FILE TRACE"),
    };
    let built = ripplecast_graph::build_in_memory(&trace).unwrap();
    let plan = &built.plan;
    let cuts = plan.windows.iter().filter(|window| window.cut).count();
    let (events, shards, windows) = (plan.events(), plan.shards.len(), plan.windows.len());
    println!(
        "{}: {events} events, {shards} shards, {windows} windows, {cuts} at cuts",
        arguments[0]
    );
    std::fs::write(&arguments[0], postcard::to_stdvec(&(plan, &built.tiles)).unwrap()).unwrap();
}
