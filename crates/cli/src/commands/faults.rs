//! Tells a new fault from one that `watch` has shown. A fault is known by its ranks, its steps and its size.

use std::collections::{BTreeMap, VecDeque};

use ripplecast_api::queries::{Finding, FindingKind};
use ripplecast_api::watch::JobStatus;
use ripplecast_trace::RankId;

const MOST_KEPT: usize = 4096;
/// A delay that is so many times as long is another.
const LARGER: i64 = 2;
/// A fault that lasts may leave out so many steps, or twice as many as it has before.
const LEAST_GAP: u32 = 8;

struct Fault {
    kind: FindingKind,
    ranks: Vec<RankId>,
    /// The first and last of each run of its steps. One that lasts has a single run.
    runs: BTreeMap<u32, u32>,
    /// The most that it has cost in all, and in a step.
    ns: i64,
    step_ns: i64,
    /// It goes on in a step that comes so soon after its last.
    reach: u32,
    /// The same for hiccups that follow its own, which may come unevenly.
    recurs_within: u32,
    /// The look that listed it last.
    look: u64,
}

impl Fault {
    fn new(finding: &Finding, look: u64) -> Self {
        let steps: i64 = finding.steps.iter().map(|it| i64::from(it[1].abs_diff(it[0])) + 1).sum();
        let gaps = finding.steps.array_windows().map(|[own, next]| next[0].abs_diff(own[1]));
        let ns = finding.shown_gain_ns().max(finding.alone_ns).0;
        Self {
            kind: finding.kind,
            ranks: finding.ranks.clone(),
            runs: finding.steps.iter().map(|&[first, last]| (first, last)).collect(),
            ns,
            step_ns: ns / steps.max(1),
            recurs_within: match finding.kind {
                FindingKind::Recurring => gaps.clone().max().unwrap_or(0).saturating_mul(2),
                _ => 0,
            },
            reach: match finding.kind {
                FindingKind::Stall => 1,
                _ => gaps.min().unwrap_or(0).saturating_mul(2).max(LEAST_GAP),
            },
            look,
        }
    }

    fn lasts(&self) -> bool {
        self.kind != FindingKind::Stall
    }

    fn last(&self) -> u32 {
        self.runs.values().copied().max().unwrap_or(0)
    }

    /// Whether it may be the `later` one, or a part of it.
    fn is_like(&self, later: &Self) -> bool {
        // One of several delays may be far longer than their mean, or far shorter.
        let most_ns = match self.kind {
            FindingKind::Recurring if later.last() <= self.last() => self.ns,
            FindingKind::Stall if later.kind == FindingKind::Recurring => i64::MAX,
            _ => self.step_ns,
        };
        (self.kind == FindingKind::Hang) == (later.kind == FindingKind::Hang)
            && later.ranks.iter().all(|rank| self.ranks.binary_search(rank).is_ok())
            && later.step_ns / LARGER <= most_ns
    }

    /// Whether the `later` one's steps from `first` on are its own, or go on with it.
    /// A slow rank's steps before the `judged` ones may have needed no look.
    fn reaches(&self, later: &Self, first: u32, judged: u32) -> bool {
        let reach = self.reach.min(if later.lasts() { u32::MAX } else { later.reach });
        let reach =
            reach.max(if later.kind == FindingKind::Recurring { self.recurs_within } else { 0 });
        let stands = matches!(self.kind, FindingKind::Slow | FindingKind::Slowdown)
            && self.look + 1 >= later.look;
        let before = self.runs.range(..=first.saturating_add(reach)).next_back();
        before.is_some_and(|(_, &last)| {
            first
                <= last.max(if stands && later.lasts() { judged } else { 0 }).saturating_add(reach)
        })
    }
}

/// The faults that have been shown, oldest first.
#[derive(Default)]
pub struct Shown {
    faults: VecDeque<Fault>,
    looks: u64,
}

impl Shown {
    /// Returns the kinds of those that are new.
    pub fn add(&mut self, status: &JobStatus) -> Vec<FindingKind> {
        self.looks += 1;
        let judged = status.trend.as_ref().map_or(0, |trend| trend.judged.first_step.0);
        let faults = status.findings.iter().filter(|finding| finding.kind.is_fault());
        faults.filter(|finding| self.is_new(finding, judged)).map(|it| it.kind).collect()
    }

    fn is_new(&mut self, finding: &Finding, judged: u32) -> bool {
        let (mut own, look) = (Fault::new(finding, self.looks), self.looks);
        let mut likes = Vec::from_iter(self.faults.iter_mut().filter(|it| it.is_like(&own)));
        let mut is_new = likes.is_empty();
        for (&first, &last) in &own.runs {
            let Some(known) = likes.iter_mut().find(|known| known.reaches(&own, first, judged))
            else {
                is_new = true;
                continue;
            };
            let start = known.runs.range(..=first).next_back().map_or(first, |(&start, _)| start);
            let end = known.runs.entry(start).or_insert(last);
            (*end, known.look) = (last.max(*end), look);
            if own.lasts() && (known.lasts() || own.kind != FindingKind::Recurring) {
                (known.kind, known.reach) = (own.kind, known.reach.max(LEAST_GAP));
                known.recurs_within = known.recurs_within.max(own.recurs_within);
                known.ns = known.ns.max(own.ns);
            }
        }
        if is_new {
            own.ranks.sort_unstable();
            self.faults.push_back(own);
            self.faults.drain(..self.faults.len().saturating_sub(MOST_KEPT));
        }
        is_new
    }
}

#[test]
fn each_fault_is_new_once() {
    use FindingKind::{Recurring, Slow, Stall};
    use ripplecast_api::watch::{StepSpan, Trend};
    use ripplecast_trace::{Nanos, NodeId, Step};

    let mut shown = Shown::default();
    // The first judged step, the finding with its gain in ms, and whether it is new.
    let looks = [
        (0, Stall, 5, &[[10, 10]][..], 500, true),
        (0, Stall, 5, &[[10, 10]], 510, false),
        (0, Recurring, 5, &[[10, 10], [45, 45]], 7500, true),
        (20, Stall, 5, &[[45, 45]], 7000, false),
        (200, Stall, 5, &[[230, 230]], 500, true),
        // A rank turns slow, and stays so through steps that need no look.
        (280, Stall, 1, &[[300, 301]], 120, true),
        (290, Slow, 1, &[[300, 320]], 1260, false),
        (900, Slow, 1, &[[900, 930]], 1860, false),
        (910, Stall, 1, &[[935, 935]], 6000, true),
        (910, Slow, 1, &[[910, 940]], 1860, false),
        (935, Slow, 1, &[[935, 940], [960, 965]], 720, true),
        // Hiccups go on, and then comes a stall.
        (1000, Recurring, 2, &[[1000, 1000], [1020, 1020]], 24, true),
        (1010, Recurring, 2, &[[1020, 1020], [1040, 1040], [1060, 1060]], 36, false),
        (1050, Recurring, 2, &[[1060, 1060], [1070, 1070]], 7012, true),
        // So do hiccups at uneven intervals.
        (1100, Recurring, 3, &[[1100, 1100], [1103, 1103], [1137, 1137]], 1500, true),
        (1110, Recurring, 3, &[[1137, 1137], [1140, 1140], [1174, 1174]], 1500, false),
        (1150, Recurring, 3, &[[1174, 1174], [1211, 1211], [1213, 1213]], 1500, false),
        // They do not hide that the rank turns slow.
        (1240, Slow, 3, &[[1260, 1266]], 1000, true),
        // The whole run has nothing more.
        (0, Recurring, 5, &[[10, 10], [45, 45], [230, 230]], 8000, false),
        (0, Slow, 1, &[[300, 940], [960, 965]], 38_820, false),
    ];
    for (look, &(first, kind, rank, steps, ms, is_new)) in looks.iter().enumerate() {
        let mut fault = Finding::of_ranks(kind, vec![RankId(rank)], |_| (NodeId(0), "".into()));
        fault.set_steps(steps.to_vec());
        fault.gain_ns = Nanos(ms * 1_000_000);
        let judged =
            StepSpan { first_step: Step(first), last_step: Step(first), mean_step_ns: Nanos(1) };
        let trend = Some(Trend { judged, before: None, history: Vec::new() });
        let status = JobStatus { trend, findings: vec![fault], ..JobStatus::default() };
        assert_eq!(!shown.add(&status).is_empty(), is_new, "look {look}");
    }
}
