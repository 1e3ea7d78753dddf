//! What a reader of a prediction is told about its assumptions.

use ripplecast_tile::{Evidence, GraphPlan, Network, Parameter};

use crate::noise::Pattern;
use crate::scenario::Costs;
use crate::scenario::changes::Changes;

/// What is doubtful about the fitted costs that the scenario rests on.
pub(super) fn fit_notes(
    plan: &GraphPlan,
    changes: &Changes,
) -> impl Iterator<Item = String> + use<> {
    let [fitted, blank] = [plan.network, Network::default()].map(|base| changes.node_network(base));
    let (before, after) = (plan.network.off_node, fitted.off_node);
    // Added latency comes out the same from any fit too.
    let adds_latency = after.per_byte_fs == before.per_byte_fs
        && after.latency_ns - before.latency_ns == blank.off_node.latency_ns;
    let matters = |&&Evidence { off_node, parameter, .. }: &&Evidence| match changes.costs {
        // What the scenario sets outright comes out the same from any fit.
        Costs::Model => {
            parameter == Parameter::Rounds
                || fitted.path(off_node).value_of(parameter)
                    != blank.path(off_node).value_of(parameter)
        }
        Costs::Anchored if !off_node || !changes.changes_off_node_path() => false,
        Costs::Anchored => match parameter {
            Parameter::Overhead => false,
            Parameter::PerByte | Parameter::Crowding => !adds_latency,
            Parameter::Latency | Parameter::EagerLimit | Parameter::Rounds => true,
        },
    };
    let used: Vec<_> = plan.evidence.iter().filter(matters).copied().collect();
    let plain: Vec<_> =
        used.iter().filter(|one| one.doubt.is_none() || !one.off_node).copied().collect();
    let defaults = Evidence::on_defaults(&plain).map(|text| text + " This answer rests on them.");
    defaults.into_iter().chain(Evidence::on_doubts(&used)).chain(Evidence::on_poor_fit(&used))
}

pub(super) fn noise_note(pattern: &Pattern) -> String {
    let ms = |ns: i64| ns as f64 / 1e6;
    match pattern {
        Pattern::Random { detour_ns, .. } => format!(
            "Jitter comes as detours of {} ms at random times. The same share in longer or shorter \
             detours gives another answer: set it with detour=.",
            ms(*detour_ns)
        ),
        Pattern::Cycle(cycle) => match cycle.lengths_ns[..] {
            [ns] => {
                format!("Jitter is a detour of {} ms every {} ms.", ms(ns), ms(cycle.period_ns))
            }
            ref all => format!(
                "Jitter is {} measured detours that repeat every {} ms.",
                all.len(),
                ms(cycle.period_ns)
            ),
        },
    }
}
