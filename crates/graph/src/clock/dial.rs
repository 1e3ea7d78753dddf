//! Finds the events that hold a clock's jump: each of its ranks has one that is longer by as much than its like.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::jumps::Jump;
use super::least_change::Change;
use super::listing::Listed;
use crate::read::Role;
use crate::survey::Sample;

/// A jump that may be larger than causality demands counts one part in so many of that as a misfit.
const LARGER_PARTS: i128 = 4;

/// What a time is of. Spans whose ends have the same labels are alike.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Label {
    /// The kinds of the listed events that end and begin there. A gap has none.
    Between([Option<u32>; 2]),
    /// Which of a sampled half's times it is, with that half's role and peer.
    Half(u8, Role, u32),
    /// A rank's start or end.
    Rank,
}

/// The known times of the ranks that read one clock.
#[derive(Clone, Default)]
pub(super) struct Dial {
    /// Each rank with its times, ascending.
    ranks: Vec<(u32, Vec<(i64, Label)>)>,
    /// Those of them all.
    times: Vec<i64>,
}

/// The time from one of a rank's known times to the next.
#[derive(Clone, Copy)]
struct Span {
    ends: [i64; 2],
    /// Beyond the median of those with the same labels.
    excess_ns: i64,
    /// `None` unless it is a single event or gap.
    is_work: Option<bool>,
}

impl Span {
    /// By how much it misses being longer by a jump. A wait for a stall is too long in any case, and holds a
    /// jump forward better than a span of the usual length, which that would leave too short.
    fn misfit_ns(&self, by_ns: i64) -> i128 {
        let (off_ns, most_ns) = (i128::from(self.excess_ns.abs_diff(by_ns)), i128::from(by_ns / 2));
        let is_stall = by_ns > 0 && self.excess_ns > by_ns && off_ns > most_ns;
        // Of two such spans, the nearer still comes first.
        if is_stall { most_ns + i128::from(off_ns.ilog2()) } else { off_ns }
    }
}

/// The jump that leaves most of these events as long as their like. Work has a steadier length than a call.
fn usual_jump_ns(spans: &[Span]) -> Option<i64> {
    let best = spans.iter().map(|span| span.is_work).max()?.map(Some)?;
    let mut all_ns =
        Vec::from_iter(spans.iter().filter(|it| it.is_work == best).map(|it| it.excess_ns));
    let middle = (all_ns.len() - 1) / 2;
    Some(*all_ns.select_nth_unstable(middle).1)
}

impl Dial {
    /// `listed` are sorted.
    pub fn all(
        (samples, listed): (&[Sample], &[Listed]),
        clock_of: &[u32],
        spans: &[[i64; 2]],
    ) -> Vec<Self> {
        let mut ranks =
            Vec::from_iter(spans.iter().map(|span| Vec::from(span.map(|ns| (ns, Label::Rank)))));
        for it in samples {
            let times = [it.posted_ns, it.start_ns, it.end_ns].into_iter().zip(0..);
            ranks[it.rank as usize]
                .extend(times.map(|(ns, which)| (ns, Label::Half(which, it.role, it.peer))));
        }
        for own in listed.chunk_by(|one, next| (one.rank, one.event + 1) == (next.rank, next.event))
        {
            let (times, mut before) = (&mut ranks[own[0].rank as usize], None);
            for (at, it) in own.iter().enumerate().filter(|(_, it)| it.start_ns < it.end_ns) {
                let next = own.get(at + 1).filter(|next| next.start_ns == it.end_ns);
                let after = Label::Between([Some(it.kind), next.map(|next| next.kind)]);
                if before != Some(it.start_ns) {
                    times.push((it.start_ns, Label::Between([None, Some(it.kind)])));
                }
                times.push((it.end_ns, after));
                before = Some(it.end_ns);
            }
        }
        let mut dials =
            vec![Self::default(); clock_of.iter().max().map_or(0, |&last| last as usize + 1)];
        for ((rank, mut times), &clock) in (0..).zip(ranks).zip(clock_of) {
            times.sort_unstable();
            times.dedup_by_key(|time| time.0);
            dials[clock as usize].times.extend(times.iter().map(|time| time.0));
            dials[clock as usize].ranks.push((rank, times));
        }
        dials.iter_mut().for_each(|dial| dial.times.sort());
        dials
    }

    pub fn silence_ns(&self, [from_ns, to_ns]: [i64; 2]) -> i64 {
        let rest = &self.times[self.times.partition_point(|&ns| ns < from_ns)..];
        rest.windows(2)
            .take_while(|two| two[0] < to_ns)
            .map(|two| two[1] - two[0])
            .max()
            .unwrap_or(0)
    }

    pub fn first_rank(&self) -> u32 {
        self.ranks[0].0
    }

    /// The spans of its busiest rank that are longer than their like by at least so much, each as a jump.
    pub fn long_spans(&self, clock: u32, least_ns: i64) -> impl Iterator<Item = Change> {
        let busiest = self.ranks.iter().map(|(_, times)| times).max_by_key(|times| times.len());
        let spans = busiest.into_iter().flat_map(|times| spans_of(times));
        let long = spans.filter(move |span| span.excess_ns >= least_ns);
        long.map(move |span| Change {
            clock,
            by_ns: span.excess_ns,
            within: span.ends,
            is_measured: true,
        })
    }

    /// Its ranks' jumps, at the moment at which their spans are longer by most nearly the change's size, and by
    /// how much they miss that in the mean. `None` if no moment can have held it.
    ///
    /// Unless the change is measured, it is only the least that the clock gained. The rest would stay as a
    /// stall of the whole node, so the jump takes all by which those events are too long.
    pub fn place(&self, change: Change, is_proven: bool) -> Option<(i128, Vec<Jump>)> {
        let Change { by_ns, within: range, .. } = change;
        // Around a jump back, the readings of several ranks are out of order.
        let [from_ns, to_ns] = [range[0] + by_ns.min(0), range[1] - by_ns.min(0)];
        let lasts =
            |times: &[(i64, Label)]| times[0].0 < to_ns && times[times.len() - 1].0 > from_ns;
        let ranks = self.ranks.iter().filter(|(_, times)| lasts(times));
        let spans = Vec::from_iter(ranks.map(|(rank, times)| (*rank, spans_of(times))));
        // The clock's readings just before the jump, and just after it.
        let holding = |before_ns: i64| {
            let after_ns = before_ns + by_ns - by_ns.abs() / 8;
            spans.iter().filter_map(move |(rank, spans)| {
                let last = spans.partition_point(|span| span.ends[0] <= before_ns);
                let own = spans[..last].iter().rev().take_while(|span| span.ends[1] > after_ns);
                let is_running = last > 0 && spans[spans.len() - 1].ends[1] > before_ns;
                let nearest = own.min_by_key(|span| span.excess_ns.abs_diff(by_ns));
                (is_running || nearest.is_some()).then_some((*rank, nearest))
            })
        };
        let next_ns = |ns: i64| self.times.get(self.times.partition_point(|&it| it <= ns)).copied();
        let fit = |before_ns: i64| {
            let own: Vec<Span> =
                holding(before_ns).map(|(_, span)| span.copied()).collect::<Option<_>>()?;
            let usual_ns = usual_jump_ns(&own).filter(|_| by_ns > 0 && !change.is_measured);
            let most_ns = next_ns(before_ns).map_or(by_ns, |ns| ns - before_ns);
            let size_ns = usual_ns.map_or(by_ns, |ns| ns.min(most_ns).max(by_ns));
            let sum_ns: i128 = own.iter().map(|span| span.misfit_ns(size_ns)).sum();
            let larger_ns = i128::from(size_ns - by_ns) / LARGER_PARTS;
            Some((sum_ns / spans.len().max(1) as i128 + larger_ns, before_ns, size_ns))
        };
        let moments = self.times.iter().copied().filter(|&ns| (range[0]..to_ns).contains(&ns));
        let (misfit_ns, before_ns, size_ns) = moments.filter_map(fit).min()?;
        let jump = |(rank, own): (u32, [i64; 2])| {
            // Ranks that take it out alike keep the order of their unsampled calls.
            let within =
                if by_ns > 0 { [before_ns, next_ns(before_ns).unwrap_or(own[1])] } else { own };
            Jump { rank, by_ns: size_ns.min(within[1] - within[0] - 1), is_proven, within, range }
        };
        let held = BTreeMap::from_iter(
            holding(before_ns).filter_map(|(rank, span)| Some((rank, span?.ends))),
        );
        // A rank that starts later has it in all its times.
        let later = self
            .ranks
            .iter()
            .filter(|(rank, times)| !held.contains_key(rank) && times[0].0 > before_ns);
        let later =
            Vec::from_iter(later.map(|(rank, times)| (*rank, [times[0].0 - 1, times[0].0])));
        Some((misfit_ns, held.into_iter().chain(later).map(jump).collect()))
    }
}

fn spans_of(times: &[(i64, Label)]) -> Vec<Span> {
    let mut like = FxHashMap::<_, Vec<_>>::default();
    times
        .windows(2)
        .for_each(|two| like.entry((two[0].1, two[1].1)).or_default().push(two[1].0 - two[0].0));
    like.values_mut().for_each(|lengths_ns| lengths_ns.sort_unstable());
    let span = |two: &[(i64, Label)]| {
        let lengths_ns = &like[&(two[0].1, two[1].1)];
        let usual_ns = lengths_ns[(lengths_ns.len() - 1) / 2];
        let is_work = match (two[0].1, two[1].1) {
            (Label::Between(_), Label::Between([kind, _])) if lengths_ns.len() > 1 => {
                Some(kind.is_none_or(Listed::is_work))
            }
            _ => None,
        };
        Span { ends: [two[0].0, two[1].0], excess_ns: two[1].0 - two[0].0 - usual_ns, is_work }
    };
    times.windows(2).map(span).collect()
}
