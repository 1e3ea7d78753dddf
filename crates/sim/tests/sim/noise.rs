//! Fine noise on long pieces, which the engine leaps over and the oracle steps through.

use std::sync::Arc;

use ripplecast_sim::{InstructionSet, Model, Outline, Protocol, Task, run_task};
use ripplecast_synth::{Pattern, Spec};

use crate::oracle::{self, Case};
use crate::support::{graph, timeline};

#[test]
fn leaps_give_the_oracles_timeline_in_narrow_and_wide_lanes_of_every_instruction_set() {
    let graph = graph(&Spec::new(Pattern::Ocean, 18, 1, 3).in_memory());
    let sources = [
        vec!["share=40%,detour=5us"],
        vec!["share=40%,period=17us"],
        vec!["share=10%,detour=2us", "detour=3ms,period=20ms"],
        vec!["detour=3us,period=20us", "share=30%,detour=2ms"],
    ];
    for (jitter, delay_ns) in
        sources.iter().flat_map(|own| [(own, 200_000_000), (own, 1_200_000_000)])
    {
        let case =
            Case { jitter: jitter.clone(), delay: Some((5, 0, delay_ns)), ..Case::default() };
        let expected = oracle::replay(&graph, &case);
        let run = graph.run(&case.scenario(), 2, Protocol::Ordered).unwrap();
        assert!(timeline(&run) == expected.timeline, "{case:?}");
        for instructions in InstructionSet::all() {
            let mut model = Model::new(graph.plan.clone(), &case.scenario()).unwrap();
            model.instructions = instructions;
            let task = Task::new(&model, 0..graph.plan.windows.len() as u32, 1);
            let model = Arc::new(model);
            let (output, _) = run_task(&model, task, None, &graph).unwrap();
            let digest = Outline::join(&model, &output.tallies[0]).unwrap().digest();
            assert_eq!(digest, expected.digest, "{case:?}");
        }
    }
}
