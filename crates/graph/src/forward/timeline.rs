//! What a survey found up to its end, and for how long a survey of more events agrees with it.

use std::collections::BTreeMap;

use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use crate::Survey;
use crate::clock::Clock;
use crate::read::{LooseEnds, Reading};
use crate::steps::Rule;
use crate::survey::{Lull, Meeting};

/// All by which a rank's calls, as they were read, depend on what follows them.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct RankEnd {
    events: u64,
    /// See [`RankSurvey::settled_ns`](crate::survey::RankSurvey::settled_ns).
    settled_ns: i64,
    loose: Vec<LooseEnds>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Ends {
    ranks: Vec<RankEnd>,
    pub clocks: Vec<Clock>,
    rule: Option<Rule>,
}

impl Ends {
    pub fn of(survey: &Survey, reading: &Reading) -> Self {
        let ranks = survey.ranks.iter().map(|rank| RankEnd {
            events: rank.events,
            settled_ns: rank.settled_ns,
            loose: rank.loose.clone(),
        });
        Self { ranks: ranks.collect(), clocks: reading.clocks.clone(), rule: reading.rule.clone() }
    }

    /// Both have read the very same calls, of all that start before this time.
    pub fn agree_until_ns(&self, other: &Self) -> i64 {
        let pairs = self.ranks.iter().zip(&other.ranks);
        let loose =
            pairs.map(|(ours, theirs)| LooseEnds::agree_until_ns(&ours.loose, &theirs.loose));
        loose.fold(self.have_same_times_until_ns(other), i64::min)
    }

    /// The same, but for what becomes of their halves.
    pub fn have_same_times_until_ns(&self, other: &Self) -> i64 {
        let exact = Clock::default();
        let of_rank = |(rank, (ours, theirs)): (usize, (&RankEnd, &RankEnd))| {
            let labeller = |ends: &Self| Some(ends.rule.as_ref()?.labeller(RankId(rank as u32)));
            match (labeller(self), labeller(other)) {
                (None, None) => {}
                (Some(a), Some(b)) if a.agrees_for(&b, ours.events.min(theirs.events)) => {}
                _ => return i64::MIN,
            }
            let [a, b] = [self, other].map(|ends| ends.clocks.get(rank).unwrap_or(&exact));
            let end_ns =
                (ours.events != theirs.events).then(|| ours.settled_ns.min(theirs.settled_ns));
            end_ns.into_iter().fold(a.agrees_until_ns(b), i64::min)
        };
        self.ranks.iter().zip(&other.ranks).enumerate().map(of_rank).min().unwrap_or(i64::MIN)
    }

    /// Until when the next snapshot will probably agree: loose ends that `earlier` had too will stay.
    pub fn likely_settled_ns(&self, earlier: Option<&Self>) -> i64 {
        let of_rank = |(rank, own): (usize, &RankEnd)| {
            let known = earlier.map_or(&[][..], |earlier| &earlier.ranks[rank].loose);
            let loose_ns = own
                .loose
                .iter()
                .map(|it| it.since_ns)
                .filter(|&ns| known.iter().all(|it| it.since_ns != ns));
            loose_ns
                .chain(self.clocks.get(rank).map(Clock::settled_ns))
                .fold(own.settled_ns, i64::min)
        };
        self.ranks.iter().enumerate().map(of_rank).min().unwrap_or(i64::MIN)
    }
}

/// The parts of a survey that grow with the trace. No checkpoint has them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Timeline {
    marks: Vec<i64>,
    meetings: BTreeMap<u64, Vec<Meeting>>,
    lulls: Vec<Lull>,
}

impl Timeline {
    pub fn of(survey: &Survey) -> Self {
        let Survey { marks, meetings, lulls, .. } = survey;
        Self { marks: marks.clone(), meetings: meetings.clone(), lulls: lulls.clone() }
    }

    /// Gives a sorted survey, whose ranks were resumed by `from_ns`, what came before.
    pub fn complete(&self, survey: &mut Survey, from_ns: i64) {
        let before = |marks: &[i64]| marks.partition_point(|&mark_ns| mark_ns < from_ns);
        let (ours, theirs) = (before(&self.marks), before(&survey.marks));
        survey.marks.splice(..theirs, self.marks[..ours].iter().copied());
        let before = |lulls: &[Lull]| lulls.partition_point(|lull| lull.end_ns < from_ns);
        let (ours, theirs) = (before(&self.lulls), before(&survey.lulls));
        survey.lulls.splice(..theirs, self.lulls[..ours].iter().copied());
        for (&comm, ours) in &self.meetings {
            let is_before = |meeting: &Meeting| meeting.first_exit_ns < from_ns;
            let all = survey.meetings.entry(comm).or_default();
            all.retain(|meeting| !is_before(meeting));
            all.splice(..0, ours.iter().copied().filter(is_before));
        }
    }
}
