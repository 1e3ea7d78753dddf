//! A doubt as a sentence that is true under both of its readings.

use ripplecast_trace::words::{ranks, time};

use crate::answer::{Doubt, DoubtKind};

pub(super) fn readings(doubt: &Doubt, has_network: bool) -> String {
    let who = ranks(doubt.ranks.iter().flat_map(|&[first, last]| first..=last));
    let excess = time(doubt.excess_ns);
    let name = doubt.region_path.as_ref().and_then(|path| path.rsplit('/').next());
    let place = name.map_or(String::new(), |name| format!(" in {name}"));
    let what = if doubt.kind == DoubtKind::Calls { "calls" } else { "work" };
    match (doubt.kind, doubt.quickest_step) {
        (DoubtKind::Work | DoubtKind::Calls, Some(step)) => format!(
            "The {what} of {who}{place} took {excess} longer than at the quickest pace, seen around step {step}: \
             there was less to do then, or something was slow at other times."
        ),
        (DoubtKind::Work | DoubtKind::Calls, None) => format!(
            "Over the run, the {what} of {who}{place} took {excess} longer than at the pace of the quickest \
             pieces: those had less to do, or the others were slow."
        ),
        (DoubtKind::Network, _) if !has_network => format!(
            "Messages within the node held up {who} for {excess} longer than the quickest like ones: they were \
             slower then, or they always are between those ranks."
        ),
        (DoubtKind::Network, _) => format!(
            "Messages held up {who} for {excess} longer than like ones did at other times or on other links: \
             the network was slow for them, or it always is on their routes."
        ),
        (DoubtKind::Majority, _) => format!(
            "The work of {who}{place} took at least {excess} longer than that of the quicker ranks: they are slow, or \
             they have more to do."
        ),
        (DoubtKind::Rank, _) => format!(
            "The work of {who}{place} took about {excess} longer than that of like ranks: {}.",
            match doubt.ranks[..] {
                [[first, last]] if first == last => "it is slow, or it has more to do",
                _ => "they are slow, or they have more to do",
            }
        ),
        (DoubtKind::Member, _) => format!(
            "The steps of {who} took {excess} longer than those of other ranks with the same work: they are \
             slow, or they are another model."
        ),
        (DoubtKind::OtherGroup, _) => format!(
            "The work of {who} took {excess} longer than usual in one of their own, longer steps: that was during \
             this step, or beside it."
        ),
        (DoubtKind::LongSteps, _) => format!(
            "The steps that `stalls` lists took {excess} longer than usual, and no finding explains that."
        ),
        (DoubtKind::Apart, _) => format!(
            "The steps of {who} lost {excess}, which `stalls` lists for their step group. The run pays for \
             that only if they end after the ranks that they never meet."
        ),
        (DoubtKind::Listening, _) => format!(
            "The compute of {who} took {excess} longer than its peers', and a listening thread received messages \
             during it: the rank is slow or has more to do, or it was waiting for those."
        ),
        (DoubtKind::FewSteps, _) => {
            "So few steps have no usual one, so what most ranks lost together is not seen, nor what a rank \
             without peers lost. `ripplecast restep` can choose other steps."
                .to_owned()
        }
    }
}
