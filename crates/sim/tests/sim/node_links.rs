//! `--network node=N`, against the judge's programs on a machine with such a node.

use std::sync::Arc;

use ripplecast_judge::{Machine, Scale, Shape, execute, generate};
use ripplecast_sim::{InstructionSet, Model, Protocol, Task, Variants, run_task};
use ripplecast_synth::Pattern;
use ripplecast_tile::WindowId;

use crate::engine::{random_program, seeds};
use crate::support::{generated, laid_out, scenario, spec, timeline};

/// The predicted change as a share of the true one.
fn predicted_share(seed: u64) -> Option<f64> {
    let program = generate(seed, Scale { ranks: 12..=40, steps: 8..=12, ..Scale::SIMULATED });
    let machine = Machine { ranks_per_node: 1 + seed as u32 % 4, ..Machine::draw(seed) };
    // The executor prices a collective by its first member's link. A replay neither deals nor polls anew.
    let slow = Machine { slow_node: Some((0, 300_000)), ..machine.clone() };
    let polls = program.features.iter().any(|it| ["testall", "iprobe"].contains(it));
    (program.shape != Shape::Farm && !polls).then_some(())?;
    let clean = execute(&program, &machine, None);
    let true_ns = execute(&program, &slow, None).total_ns() - clean.total_ns();
    (true_ns > 200_000).then_some(())?;
    let graph = laid_out(&clean.table.import().unwrap(), None, 1);
    let run = graph.run(&scenario("--network node=0,latency=+300us"), 1, Protocol::Ahead).unwrap();
    let share = (run.outlines[0].total().0 - clean.total_ns()) as f64 / true_ns as f64;
    if (share - 1.).abs() > 0.1 {
        println!("seed {seed}: {share:.2} for {:?} {:?}", program.shape, program.features);
    }
    Some(share)
}

#[test]
fn a_slow_nodes_cost_is_mostly_predicted_within_a_tenth() {
    let shares = Vec::from_iter((0..seeds(40)).filter_map(predicted_share));
    let near = shares.iter().filter(|share| (*share - 1.).abs() <= 0.1).count();
    println!("{near} of {} are within a tenth", shares.len());
    assert!(shares.len() >= 15 && 4 * near >= 3 * shares.len());
}

#[test]
fn no_layout_split_protocol_or_processor_changes_the_timeline() {
    let all_flags = [
        "--network node=0,2,latency=+90us,bandwidth=10% --slow-comm by=30% --delay rank=1,for=1ms",
        "--network latency=+50us --network node=1,latency=-45us",
        "--network node=1,latency=+130ms",
    ];
    for trace in (0..seeds(6)).map(random_program).chain([generated(Pattern::Ocean)]) {
        let graphs = [laid_out(&trace, None, 19), laid_out(&trace, Some(700), 3)];
        for changes in all_flags.map(scenario).iter().filter(|_| graphs[0].plan.nodes.len() > 2) {
            let first = graphs[0].run(changes, 1, Protocol::Ahead).unwrap();
            for protocol in [Protocol::Ahead, Protocol::Ordered] {
                assert!(
                    timeline(&graphs[1].run(changes, 3, protocol).unwrap()) == timeline(&first)
                );
            }
            let tallies = Vec::from_iter(InstructionSet::all().into_iter().map(|instructions| {
                let mut model = Model::new(graphs[0].plan.clone(), changes).unwrap();
                model.instructions = instructions;
                let task = Task::new(&model, 0..graphs[0].plan.windows.len() as u32, 1);
                run_task(&Arc::new(model), task, None, &graphs[0]).unwrap().0.tallies
            }));
            assert!(tallies.iter().all(|own| *own == tallies[0]));
        }
    }
}

#[test]
fn only_messages_to_and_from_the_node_cost_more_and_no_call_ends_before_them() {
    let graph = laid_out(&generated(Pattern::Ocean), None, 1);
    let [before, after] = ["", "--network node=3,latency=+1ms"].map(|flags| {
        let run = graph.run(&scenario(flags), 1, Protocol::Ahead).unwrap();
        run.replayer.walk(WindowId(0)).unwrap().step(true).unwrap().unwrap().detail.unwrap()
    });
    let mut seen = std::collections::BTreeSet::new();
    let shards = before.shards().unwrap().zip(after.shards().unwrap());
    for (shard, (before, after)) in graph.plan.shards.iter().zip(shards) {
        let (tile, mut edges) = (&after.tile, 0..);
        for (&rank, (_, entries)) in shard.ranks.iter().zip(tile.track_spans()) {
            for entry in entries {
                for edge in edges.by_ref().take(tile.action_of(entry).edges as usize) {
                    let cause = after.slots[tile.edge_slot[edge] as usize];
                    assert!(cause.time + after.edge_cost[edge] <= after.end[entry]);
                    if tile.link_of(edge).kind == ripplecast_tile::LinkKind::Message {
                        let ends = [rank, cause.rank].map(|it| graph.plan.node_of(it).id.0 == 3);
                        let more_ns = (after.edge_cost[edge] - before.edge_cost[edge]).0;
                        assert!(if ends[0] == ends[1] {
                            more_ns == 0
                        } else {
                            more_ns >= 1_000_000
                        });
                        seen.insert(ends);
                    }
                }
            }
        }
    }
    assert_eq!(seen.len(), 4);
}

#[test]
fn the_links_of_all_nodes_are_the_network() {
    for trace in (0..seeds(12)).map(random_program) {
        let graph = laid_out(&trace, None, 1);
        let [whole, each] = ["", "node=0..,"].map(|nodes| {
            let changes = scenario(&format!("--network {nodes}latency=+70us,bandwidth=30%"));
            let run = graph.run(&changes, 1, Protocol::Ahead).unwrap();
            (run.outlines, run.range)
        });
        assert!(whole == each);
    }
}

#[test]
fn several_sets_of_nodes_and_model_costs_are_refused() {
    let check = |more: &str| scenario(&format!("--network node=1,latency=+1us {more}")).check();
    assert!(check("--network node=1,bandwidth=50% --network latency=+1us").is_ok());
    assert!(check("--network node=2,latency=+1us").is_err() && check("--costs model").is_err());
}

/// Of two nodes, every link between them is either's.
#[test]
fn slow_downs_scale_what_a_nodes_links_add() {
    let spec = ripplecast_synth::Spec { ranks_per_node: 32, ..spec(Pattern::Ocean) };
    let graph = laid_out(&spec.in_memory(), None, 1);
    for more in ["by=100%", "by=-100%", "by=200%,rank=..40,step=2 --delay rank=1,for=1ms"] {
        let [own, all] = ["node=1,", ""].map(|node| {
            let flags = format!("--network {node}latency=+20ms --slow-comm {more}");
            graph.run(&scenario(&flags), 2, Protocol::Ordered).unwrap()
        });
        assert_eq!(own.outlines[0].digest(), all.outlines[0].digest(), "{more}");
        assert!(timeline(&own) == timeline(&all), "{more}");
    }
    assert!(scenario("--network node=1,latency=+1ms --mend by=5%,time=transfers").check().is_err());
}
