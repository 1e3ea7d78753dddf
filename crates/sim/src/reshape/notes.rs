//! What a prediction from a changed graph assumes.

use ripplecast_tile::remap::Share;
use ripplecast_tile::{GraphPlan, NodeInfo, Parameter};
use ripplecast_trace::words::counted;

use super::Survey;
use super::editor::Editor;
use super::search::OrderBy;
use crate::scenario::reshaping::{CallChange, Edits, Order};

pub(super) fn of(
    (edits, editor): (&Edits, &Editor),
    [recorded, placed]: [&GraphPlan; 2],
    Survey { findings, order_by, .. }: &Survey,
) -> Vec<String> {
    let (mut notes, [_, is_likely_attended]) = (Vec::new(), recorded.attendance.collectives);
    for calls in &editor.calls {
        let note = match calls.change {
            CallChange::Overlap { share, moves_meanwhile } => format!(
                "--overlap assumes that {} after each selected call needs none of its data{}",
                match share {
                    Share::MILLION => "the compute".to_owned(),
                    _ => format!(
                        "{}% of the compute",
                        f64::from(share) * 100. / f64::from(Share::MILLION)
                    ),
                },
                match moves_meanwhile {
                    Some(true) =>
                        ", and that the library moves large messages and collectives meanwhile.",
                    Some(false) =>
                        ", and that the library moves large messages and collectives only in its calls.",
                    None if is_likely_attended =>
                        ". The figure is for a library like the recorded one, which moves large messages and collectives only \
                        in its calls. The range reaches to one that moves them meanwhile, as progress=async does.",
                    None =>
                        ". The trace does not show whether the library moves large messages and collectives \
                        meanwhile, so the range holds both; say which with progress=async or progress=in-calls.",
                }
            ),
            CallChange::Drop { .. } => {
                "--drop assumes that the job does the same work without those \
                collectives. A solver that tests less often may need more iterations."
                    .to_owned()
            }
            CallChange::Merge { .. } => {
                "--merge assumes that the work between the exchanges needs none \
                of their data, and takes as long as before. A wider halo would add work."
                    .to_owned()
            }
        };
        notes.extend((!notes.contains(&note)).then_some(note));
    }
    if let Some(place) = &edits.place {
        let moved = (0..recorded.ranks()).map(ripplecast_trace::RankId);
        let moved =
            moved.filter(|&rank| recorded.node_of(rank).id != placed.node_of(rank).id).count();
        notes.push(format!(
            "--place moves {}, and the job has {}. Only the links change: compute takes as long as it did, \
             whoever shares a node's memory and network card. {}",
            counted(moved as u64, "rank"),
            counted(placed.nodes.len() as u64, "node"),
            match editor.prices.links.iter().flat_map(|it| &it.routes).all(Option::is_some) {
                true if editor.prices.links.as_ref().is_some_and(|it| it.route_costs.are_uneven) => "Recorded links differ otherwise than \
                    by how high they go in the switches, as if some were slow. So the figure has one cost for all, and keeps the slow ones' time.",
                true => "A link between nodes costs what recorded ones did that go as high in the switches.",
                false => "Without a topology that has all hosts, links between nodes cost the same under any switches, \
                    so neither the figure nor its range has what nearer or farther ones would change.",
            }
        ));
        let is_new =
            |node: &&NodeInfo| recorded.nodes.binary_search_by_key(&node.id, |it| it.id).is_err();
        let mut stand_ins = placed.nodes.iter().filter(is_new).filter(|_| place.hosts.is_none());
        if let Some(first) = stand_ins.next() {
            notes.push(format!(
                "That is {} more than it had, named from {} on. Slurm does not know those names, so put \
                 real ones in their place in an exported host file.",
                counted(1 + stand_ins.count() as u64, "node"),
                first.host
            ));
        }
        if editor.prices.moves_residuals() {
            notes.push(
                "Times between nodes scatter widely here. A message that leaves its node takes their mean, and one that \
                 no longer does loses all of its own. They may also follow the traffic, and the range reaches to that."
                    .to_owned(),
            );
        }
        if place.order == Some(Order::Best) {
            let order = match *order_by == OrderBy::Nothing {
                true => {
                    "The order that was found to spend least time between nodes is no quicker, so the ranks keep theirs."
                }
                false => "The order is the one found to spend least time between nodes.",
            };
            notes.push(format!("{order} `ripplecast export RUN --format hostfile` writes it."));
        }
        notes.extend(
            [false, true]
                .into_iter()
                .filter_map(|off_node| unknown_costs(recorded, placed, off_node)),
        );
    }
    if let Some(links) = editor.prices.links.as_ref().filter(|it| !it.switches.is_empty()) {
        notes.push(match findings.crosses_a_switch {
            true => "A message pays once for a switch on its path, and a collective for each round that a \
                tree sends through it. Contention is not modelled."
                .to_owned(),
            false => "No message of the job goes through that switch.".to_owned(),
        });
        if links.switches.iter().any(|it| it.has_twin) {
            notes.push(
                "Another switch serves the same nodes, and the topology does not say which way a message \
                 takes. The figure sends all through the named one, and the range reaches to none."
                    .to_owned(),
            );
        }
    }
    notes
}

/// Takes who would wait for whom.
pub(super) fn possible_deadlock(circle: &str) -> String {
    format!(
        "The job may deadlock instead: {circle}. The trace does not show whether those calls would wait, as they do for a \
         message over the library's eager limit. The figures are for a job in which they do not."
    )
}

fn unknown_costs(recorded: &GraphPlan, placed: &GraphPlan, off_node: bool) -> Option<String> {
    let is_needed = if off_node {
        placed.nodes.len() > 1
    } else {
        placed.nodes.len() < placed.ranks() as usize
    };
    let is_unknown = |parameter| {
        !recorded
            .evidence
            .iter()
            .any(|it| it.fitted && (it.off_node, it.parameter) == (off_node, parameter))
    };
    let costs = match [Parameter::Latency, Parameter::PerByte].map(is_unknown) {
        [true, true] => "latency and bandwidth",
        [true, false] => "latency",
        [false, true] => "bandwidth",
        [false, false] => return None,
    };
    let place = if off_node { "between nodes" } else { "on a node" };
    is_needed.then(|| {
        format!("The trace does not show the {costs} {place}, so the figure rests on a default. Go by the range.")
    })
}
