//! Tells whether the library holds the members of a gather, allgather or all-to-all for one that has
//! no data for them. MPI allows either, and only an instance to which that one came last can show which.
//! Where none does, it goes by what the library was measured to do. It also tells which calls that need
//! not wait for any member, such as fences and collective writes, do so all the same.
//!
//! The instances with the lowest keys are kept, so all ranks keep the same and surveys merge in any order.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_trace::{Collective, Op, Part};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{RankSurvey, is_far_over};
use crate::habits::{Library, TELLING_NS};
use crate::read::{Batch, Call, Role, Route, SPARSE};

/// So many instances are kept, or fewer where ranks times instances would pass the second.
const INSTANCES: (usize, usize) = (1 << 16, 1 << 25);
/// Members may stay by chance, and leave early only if the library lets them or a clock is wrong.
const HELD_FOR_EACH_FREE: u32 = 4;
/// So many instances in which members stayed overrule what a library was measured to do.
const HELD_AGAINST_DEFAULT: u32 = 3;

/// Collectives that one algorithm of the library serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Series {
    pub comm: u64,
    pub kind: Collective,
    pub has_request: bool,
}

/// What some members saw of one instance.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Instance {
    series: Series,
    /// The last entry, its rank, and whether that has no data for anybody.
    last: (i64, u32, bool),
    last_giver_ns: i64,
    /// Of the calls that wait for others: the first start, the last two starts, and the first end.
    first_wait_ns: i64,
    last_waits_ns: [i64; 2],
    first_exit_ns: i64,
    last_exit_ns: i64,
    /// That of a call that closes it.
    op: Op,
    /// Bit `n` says that some member needs no rank that is `n` modulo 64.
    spared: u64,
}

impl Instance {
    fn merge(&mut self, other: &Self) {
        let ([a, b], [c, d]) = (self.last_waits_ns, other.last_waits_ns);
        self.last_waits_ns = [a.max(c), a.min(c).max(b).max(d)];
        self.series = self.series.min(other.series);
        self.last = self.last.max(other.last);
        self.last_giver_ns = self.last_giver_ns.max(other.last_giver_ns);
        self.first_wait_ns = self.first_wait_ns.min(other.first_wait_ns);
        self.first_exit_ns = self.first_exit_ns.min(other.first_exit_ns);
        self.last_exit_ns = self.last_exit_ns.max(other.last_exit_ns);
        self.op = self.op.min(other.op);
        self.spared |= other.spared;
    }

    /// Whether members that need not wait for the last one did, if it shows that. Each may have work of its
    /// own in the call, so they must leave much closer together than they came.
    fn meets(&self) -> Option<bool> {
        let (last_ns, first_exit_ns) = (self.last.0, self.first_exit_ns);
        (first_exit_ns != i64::MAX).then_some(())?;
        if first_exit_ns < last_ns {
            return is_far_over(last_ns - first_exit_ns, 0).then_some(false);
        }
        let waited_ns = last_ns - self.first_wait_ns;
        (is_far_over(waited_ns, 0) && self.last_exit_ns - first_exit_ns <= waited_ns / 3)
            .then_some(true)
    }

    /// Whether members were held for the last one though they did not need it, if it shows that.
    fn holds(&self) -> Option<bool> {
        let ((last_ns, rank, is_empty), exit_ns) = (self.last, self.first_exit_ns);
        let needed_ns = match self.spared >> (rank % 64) & 1 {
            // A library may skip a collective in which nothing moves at all.
            _ if self.last_giver_ns == i64::MIN || exit_ns == i64::MAX => return None,
            _ if is_empty => self.last_giver_ns.max(self.first_wait_ns),
            1 => self.last_waits_ns[1].max(self.first_wait_ns),
            _ => return (self.spared != 0 && is_far_over(last_ns - exit_ns, 0)).then_some(false),
        };
        if exit_ns < last_ns {
            return is_far_over(last_ns - exit_ns, 0).then_some(false);
        }
        let waited_ns = last_ns - needed_ns;
        (waited_ns >= TELLING_NS && exit_ns - last_ns <= waited_ns / 3).then_some(true)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holding {
    /// Those in which any member lacks data for another.
    uneven: BTreeSet<Series>,
    /// By key.
    instances: BTreeMap<u64, Instance>,
    most: usize,
    /// In place of instances: how many showed members to be free, and to be held.
    shown: BTreeMap<Series, [u32; 2]>,
    /// The same for calls that need not wait: whether their members met in every instance that shows it.
    met: BTreeMap<Op, bool>,
}

impl Holding {
    /// Sums up the instances that all had entered by a time, and forgets them all.
    pub fn take_evidence(&mut self, until_ns: i64) -> Self {
        self.instances
            .retain(|_, instance| instance.last.0 < until_ns && instance.first_exit_ns < until_ns);
        let (shown, met) = (self.evidence(), self.met());
        self.instances.clear();
        Self { shown, met, ..Self::default() }
    }

    pub fn adopt_evidence(&mut self, other: &Self) {
        self.instances.clear();
        self.shown.clone_from(&other.shown);
        self.met.clone_from(&other.met);
    }

    pub fn without_evidence(&self) -> Self {
        Self { uneven: self.uneven.clone(), ..Self::default() }
    }

    fn evidence(&self) -> BTreeMap<Series, [u32; 2]> {
        let mut shown = self.shown.clone();
        for instance in self.instances.values().filter(|it| it.series.kind != Collective::Sync) {
            if let Some(holds) = instance.holds() {
                shown.entry(instance.series).or_default()[usize::from(holds)] += 1;
            }
        }
        shown
    }

    fn met(&self) -> BTreeMap<Op, bool> {
        let mut met = self.met.clone();
        for instance in self.instances.values().filter(|it| it.series.kind == Collective::Sync) {
            if let Some(meets) = instance.meets() {
                *met.entry(instance.op).or_insert(true) &= meets;
            }
        }
        met
    }

    /// The calls that need not wait for other members, were seen to, and were never seen not to.
    pub fn meeting_ops(&self) -> BTreeSet<Op> {
        self.met().into_iter().filter_map(|(op, meets)| meets.then_some(op)).collect()
    }

    pub fn merge(&mut self, other: Self) {
        self.most = self.most.max(other.most);
        self.uneven.extend(other.uneven);
        other.instances.into_iter().for_each(|(key, instance)| self.add(key, instance));
    }

    fn add(&mut self, key: u64, instance: Instance) {
        let is_full = self.instances.len() >= self.most;
        if !is_full || self.instances.last_key_value().is_some_and(|(&last, _)| key <= last) {
            self.instances.entry(key).and_modify(|own| own.merge(&instance)).or_insert(instance);
            if self.instances.len() > self.most {
                self.instances.pop_last();
            }
        }
    }

    /// The series that hold all members, ascending, and in words what nothing tells.
    pub fn verdict(&self, ranks: &[RankSurvey], library: Library) -> (Vec<Series>, Option<String>) {
        let shown = self.evidence();
        let of = |&series: &Series| (series, shown.get(&series).copied().unwrap_or_default());
        let mut counts = BTreeMap::from_iter(self.uneven.iter().map(of));
        let mut members: FxHashMap<_, _> = self.uneven.iter().map(|it| (it.comm, 0)).collect();
        for (comm, _) in ranks.iter().flat_map(|rank| &rank.comms) {
            members.entry(*comm).and_modify(|count| *count += 1);
        }
        counts.retain(|series, _| members[&series.comm] > 1);
        let (mut holding, mut open) = (Vec::new(), BTreeSet::new());
        for (series, [free, held]) in counts {
            let by_default = library.ignores_empty_shares(series.kind, series.has_request);
            let least_held = match library.is_known() {
                _ if by_default => 0,
                true => HELD_AGAINST_DEFAULT,
                false => 1,
            };
            holding.extend((held >= least_held.max(HELD_FOR_EACH_FREE * free)).then_some(series));
            open.extend((!library.is_known() && free + held == 0).then_some(series.kind));
        }
        let kinds = Vec::from_iter(open.iter().map(|kind| format!("{kind:?}").to_lowercase()));
        let caveat = (!kinds.is_empty()).then(|| {
            format!(
                "the library making the members of {} calls wait for one with no data for them, \
                 which the trace leaves open",
                kinds.join(" and ")
            )
        });
        (holding, caveat)
    }
}

/// Follows one rank's parts in such collectives to the calls that close them.
#[derive(Default)]
pub(super) struct Follower {
    /// By ordinal: its key, what its post tells, and whether its closing call waits for others.
    open: FxHashMap<u32, (u64, Instance, bool)>,
}

impl Follower {
    /// Takes the batch's half at `index`, and the call that posts it.
    pub fn post(
        &mut self,
        (rank, ranks): (u32, u32),
        (batch, index, key): (&Batch, usize, u64),
        call: &Call,
        (all, is_sampled): (&mut Holding, bool),
    ) {
        let route_of = |half: &crate::read::Half| &batch.routes[half.route as usize];
        let &Route { role, peer, tag, comm, bytes, has_request, .. } =
            route_of(&batch.halves[index]);
        let (Role::Collective(kind), start_ns) = (role, call.start_ns) else { return };
        let series = Series { comm, kind, has_request };
        let is_root = kind == Collective::Gather && peer == rank;
        let (mut is_empty, mut spared) = (role.is_empty(tag, bytes) && !is_root, 0);
        if peer == SPARSE {
            let routes = batch.halves[index + 1..].iter().map(route_of);
            let peers = routes.take_while(|it| matches!(it.role, Role::From | Role::To));
            let named = peers.fold(0, |named, it| named | 1 << (it.peer % 64));
            (is_empty, spared) = (named == 0, !(named | 1 << (rank % 64)));
        }
        if (is_empty || peer == SPARSE) && tag != Part::BETWEEN_GROUPS_TAG {
            all.uneven.insert(series);
        }
        if !is_sampled {
            return;
        }
        all.most = (INSTANCES.1 / ranks as usize).clamp(64, INSTANCES.0);
        let instance = Instance {
            series,
            last: (start_ns, rank, is_empty),
            last_giver_ns: if is_empty { i64::MIN } else { start_ns },
            first_wait_ns: i64::MAX,
            last_waits_ns: [i64::MIN; 2],
            first_exit_ns: i64::MAX,
            last_exit_ns: i64::MIN,
            op: call.kind.op,
            spared,
        };
        let waits = is_root || kind != Collective::Gather;
        if has_request && !batch.halves[index].detached {
            self.open.insert(batch.first_ordinal + index as u32, (key, instance, waits));
        } else {
            all.add(key, closed(instance, waits && !has_request, call));
        }
    }

    /// `ends` are those of [`Ends`](super::samples::Ends).
    pub fn close(&mut self, batch: &Batch, ends: &[[u32; 2]], all: &mut Holding) {
        for (close, ordinal) in (0..).zip(&batch.closes) {
            if self.open.is_empty() {
                return;
            }
            if let Some((key, instance, waits)) = self.open.remove(ordinal) {
                let call = batch.call(ends.partition_point(|end| end[1] <= close));
                all.add(key, closed(instance, waits, &call));
            }
        }
    }
}

fn closed(instance: Instance, waits: bool, call: &Call) -> Instance {
    let (first_wait_ns, last_waits_ns) = (call.start_ns, [call.start_ns, i64::MIN]);
    let (first_exit_ns, last_exit_ns, op) = (call.end_ns, call.end_ns, call.kind.op);
    if waits {
        Instance { first_wait_ns, last_waits_ns, first_exit_ns, last_exit_ns, op, ..instance }
    } else {
        instance
    }
}
