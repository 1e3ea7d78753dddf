//! Finds the stalls that may be jumps of a clock.
//!
//! Where all ranks of a node lose the same time at once, and no other node's calls show that it passed, the
//! node's clock may have been set forward. The times are kept, and answers give both readings.

use std::cmp::Reverse;

use ripplecast_trace::{Nanos, RankId};

use super::dial::Dial;
use super::least_change::Change;
use super::nodes::Joined;
use super::ties::{LEAST_STEP_NS, Ties};
use super::{Clock, Evidence, Listed};
use crate::survey::Sample;

/// So many of a clock's longest spans are looked at.
const MOST_SPANS: usize = 16;

/// A clock's reading, and how far it could go down then, or up, before some call would end before its cause.
type Play = (i64, bool, i64);

/// A rank of each such node, and the time that it lost. `clocks` are by rank, and empty if none was moved.
pub(super) fn jumps(
    (samples, listed): (&[Sample], &[Listed]),
    (hosts, spans): (&[Option<String>], &[[i64; 2]]),
    clocks: &[Clock],
) -> Vec<(RankId, Nanos)> {
    let evidence = Evidence::for_repair(samples);
    let clock_of = Joined::clocks(&evidence, hosts);
    let (joined, dials) =
        (Joined::of(&evidence, &clock_of), Dial::all((samples, listed), &clock_of, spans));
    let evidence = joined.evidence();
    let on_job = |clock: u32, ns: i64| {
        clocks.get(dials[clock as usize].first_rank() as usize).map_or(ns, |own| own.converted(ns))
    };
    let (ties, plays) = (Ties::of(&evidence), plays(&evidence, dials.len(), on_job));
    // By clock, when it sent each message that was waited for, and for how long.
    let (mut waits, mut found) = (vec![Vec::new(); dials.len()], Vec::new());
    for it in evidence.messages.iter().filter(|message| message.has_waited()) {
        waits[it.from as usize].push((it.sent_ns, it.call_ns));
    }
    for ((clock, dial), plays) in (0..).zip(&dials).zip(plays) {
        let keeps_causality = |&Change { by_ns, within, .. }: &Change| {
            let binding =
                plays.iter().filter(|&&(at_ns, is_down, _)| is_down == (at_ns > within[0]));
            let least_ns =
                |is_down| binding.clone().filter(|play| play.1 == is_down).map(|play| play.2).min();
            least_ns(true)
                .zip(least_ns(false))
                .is_none_or(|(down_ns, up_ns)| down_ns + up_ns >= by_ns)
        };
        let was_waited_for = |&Change { by_ns, within, .. }: &Change| {
            let soon = within[0]..within[1] + by_ns;
            waits[clock as usize]
                .iter()
                .any(|&(sent_ns, call_ns)| soon.contains(&sent_ns) && 2 * call_ns > by_ns)
        };
        let long = dial.long_spans(clock, LEAST_STEP_NS);
        let mut long = Vec::from_iter(long.filter(|change| !ties.hold(clock, change.within)));
        long.sort_by_key(|change| Reverse(change.by_ns));
        for change in long
            .into_iter()
            .take(MOST_SPANS)
            .filter(|it| keeps_causality(it) && !was_waited_for(it))
        {
            let placed = dial.place(change, false);
            if placed.is_some_and(|(misfit_ns, _)| misfit_ns < i128::from(change.by_ns / 4)) {
                found.push((RankId(dial.first_rank()), Nanos(change.by_ns)));
            }
        }
    }
    found
}

/// By clock.
fn plays(evidence: &Evidence, clocks: usize, on_job: impl Fn(u32, i64) -> i64) -> Vec<Vec<Play>> {
    let mut plays = vec![Vec::new(); clocks];
    for it in &evidence.messages {
        let flight_ns = on_job(it.to, it.received_ns) - on_job(it.from, it.sent_ns);
        plays[it.to as usize].push((it.received_ns, true, flight_ns));
        plays[it.from as usize].push((it.sent_ns, false, flight_ns));
    }
    for members in &evidence.meetings {
        let times = Vec::from_iter(
            members.iter().map(|it| [it.posted_ns, it.end_ns].map(|ns| on_job(it.rank, ns))),
        );
        let [mut entries, mut exits] =
            [0, 1].map(|side| Vec::from_iter(times.iter().map(|own| own[side]).zip(0..)));
        entries.sort_unstable_by_key(|&entry| Reverse(entry));
        exits.sort_unstable();
        for ((member, [entry_ns, exit_ns]), at) in members.iter().zip(times).zip(0..) {
            let of_others = |all: &[(i64, usize)]| all[usize::from(all[0].1 == at)].0;
            plays[member.rank as usize].extend([
                (member.end_ns, true, exit_ns - of_others(&entries)),
                (member.posted_ns, false, of_others(&exits) - entry_ns),
            ]);
        }
    }
    plays
}
