//! Tells which calls of a communicator's members are one collective, and its root and shares.

use std::collections::BTreeMap;

use ripplecast_trace::{Collective, CommId, Part, PartKind, RankId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::line_up::{Awaits, Member, Timed, line_up};
use crate::calls;
use crate::import::Counters;

/// How many of a communicator's calls have their times kept, and the fewest and most of one member.
const TIMED_CALLS: (usize, usize, usize) = (1 << 20, 32, 1024);
const NEVER_MET: &str = "defect: members whose collectives are paired with the nearest, since the trace lacks its start";

/// One member's call of a blocking collective.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Entry {
    pub kind: Collective,
    /// Whether members may have shares of different sizes.
    pub varies: bool,
    pub communicator: Option<u64>,
    pub sent: Option<u64>,
    pub received: Option<u64>,
    /// Extrae's flag for the root.
    pub is_flagged: bool,
    /// How often tracing has been switched off before, and how many the member has made since.
    pub turn: (u32, u64),
}

impl Entry {
    pub fn new(kind: Collective, varies: bool, stretch: u32) -> Self {
        let (communicator, sent, received, is_flagged) = Default::default();
        Self { kind, varies, communicator, sent, received, is_flagged, turn: (stretch, 0) }
    }

    fn has_roots_size(&self) -> bool {
        match self.kind {
            Collective::Gather => self.received > Some(0),
            Collective::Scatter => self.sent > Some(0),
            _ => false,
        }
    }

    fn moves_nothing(&self) -> bool {
        self.sent.max(self.received) == Some(0)
    }
}

/// What one member's call says about the whole collective.
#[derive(Clone, Copy)]
enum Clue {
    Flag(RankId),
    RootsSize,
    SendsNothing,
}

#[derive(Default)]
struct Calls {
    count: u64,
    first: Vec<Timed>,
    clues: Vec<(u64, Clue)>,
    /// Those that all members have, and the number in the communicator of the first of them.
    linked: (std::ops::Range<u64>, u64),
}

#[derive(Default)]
struct Instance {
    flagged: Option<RankId>,
    /// How many members have a root's size, and the last of them.
    sized: (u32, RankId),
    sending_nothing: usize,
}

#[derive(Default)]
pub(super) struct Communicator {
    members: Vec<RankId>,
    places: FxHashMap<RankId, usize>,
    /// Whether each member's place is its world rank.
    is_in_order: bool,
    /// Whether another thread made collectives on it, so that the turns cannot be counted.
    pub is_shared: bool,
    /// Between which tracing was off.
    stretches: BTreeMap<u32, FxHashMap<RankId, Calls>>,
    instances: FxHashMap<u64, Instance>,
}

impl Communicator {
    pub fn set_members(&mut self, members: Vec<RankId>) {
        self.places = members.iter().copied().zip(0..).collect();
        self.is_in_order = members.iter().zip(0..).all(|(rank, place)| rank.0 == place);
        self.members = members;
    }

    pub fn is_world(&self, ranks: usize) -> bool {
        self.is_in_order && self.members.len() == ranks && !self.stretches.is_empty()
    }

    /// Gives the call its turn.
    pub fn add(
        &mut self,
        rank: RankId,
        entry: &mut Entry,
        function: u64,
        [start_ns, end_ns]: [i64; 2],
    ) {
        use Collective::*;
        let budget =
            (TIMED_CALLS.0 / self.members.len().max(1)).clamp(TIMED_CALLS.1, TIMED_CALLS.2);
        let calls = self.stretches.entry(entry.turn.0).or_default().entry(rank).or_default();
        (entry.turn.1, calls.count) = (calls.count, calls.count + 1);
        // In these two, Extrae flags the task whose world rank is the root's place.
        let flags_place = matches!(entry.kind, Gather | Scatter) && !self.is_in_order;
        let flagged =
            self.members.get(rank.index()).copied().filter(|_| flags_place).unwrap_or(rank);
        let clues = [
            entry.is_flagged.then_some(Clue::Flag(flagged)),
            entry.has_roots_size().then_some(Clue::RootsSize),
            (entry.kind == Allgather && entry.varies && entry.sent == Some(0))
                .then_some(Clue::SendsNothing),
        ];
        calls.clues.extend(clues.into_iter().flatten().map(|clue| (entry.turn.1, clue)));
        if calls.first.len() < budget {
            let is_root = calls::has_root(entry.kind)
                && if flags_place { entry.has_roots_size() } else { entry.is_flagged };
            let awaits = match entry.kind {
                Barrier => Awaits::All,
                _ if entry.moves_nothing() || entry.varies && entry.received == Some(0) => {
                    Awaits::Nobody
                }
                Bcast | Scatter => Awaits::Root,
                Reduce | Gather if !is_root => Awaits::Nobody,
                Alltoall if entry.varies => Awaits::Nobody,
                Scan => Awaits::Earlier,
                _ => Awaits::All,
            };
            let gives = !(entry.varies && entry.sent == Some(0));
            calls.first.push(Timed { function, start_ns, end_ns, is_root, gives, awaits });
        }
    }

    /// For each member, how many of its first calls in a stretch some other lacks. None if that is open.
    fn leads(
        &self,
        stretch: &FxHashMap<RankId, Calls>,
        nodes: &[u32],
        counters: &mut Counters,
    ) -> Option<Vec<u64>> {
        let member = |(place, rank): (usize, &RankId)| Member {
            calls: &stretch[rank].first,
            place,
            node: nodes[rank.index()],
        };
        let members = || self.members.iter().enumerate().map(member);
        let as_root = |member: &Member| member.calls.iter().filter(|call| call.is_root).count();
        let reference = members().rev().max_by_key(as_root)?;
        let others = members().filter(|own| own.place != reference.place);
        let fits = others.map(|own| line_up(reference, own)).collect::<Option<Vec<_>>>()?;
        fits.iter().filter(|fit| !fit.has_met).for_each(|_| counters.add(NEVER_MET));
        let mut leads = Vec::from_iter(fits.iter().map(|fit| fit.lead));
        leads.insert(reference.place, 0);
        let least = *leads.iter().min()?;
        Some(leads.iter().map(|lead| (lead - least) as u64).collect())
    }

    /// Decides which calls are linked, once all are added. The cutter has closed those that end at `cut_at_ns`.
    pub fn link(
        &mut self,
        cut_at_ns: Option<i64>,
        has_start: bool,
        nodes: &[u32],
        counters: &mut Counters,
    ) {
        let mut stretches = std::mem::take(&mut self.stretches);
        let ranks = || stretches.values().flat_map(|stretch| stretch.keys());
        if self.is_shared || ranks().any(|rank| !self.places.contains_key(rank)) {
            return;
        }
        let count = |stretch: &FxHashMap<RankId, Calls>, rank: &RankId| {
            stretch.get(rank).map_or(0, |it| it.count)
        };
        let total = |rank| stretches.values().map(|stretch| count(stretch, rank)).sum::<u64>();
        // Where only some members switch tracing off, their stretches are not the same ones.
        let is_even = |stretch: &FxHashMap<RankId, Calls>| {
            stretch.values().all(|calls| calls.count == count(stretch, &self.members[0]))
        };
        let are_shared = stretches.values().all(|stretch| stretch.len() == self.members.len());
        let lacks_none = (has_start || cut_at_ns.is_none())
            && (!are_shared || stretches.values().all(is_even))
            && self.members.iter().all(|rank| total(rank) == total(&self.members[0]));
        let mut made = vec![0; self.members.len()];
        for (&number, stretch) in &mut stretches {
            let timed = stretch.values_mut().filter_map(|calls| calls.first.last_mut());
            timed
                .filter(|it| Some(it.end_ns) == cut_at_ns)
                .for_each(|it| it.awaits = Awaits::Nobody);
            let counts = Vec::from_iter(self.members.iter().map(|rank| count(stretch, rank)));
            let leads = match lacks_none || has_start && number == 0 {
                true => Some(vec![0; counts.len()]),
                false if counts.contains(&0) => None,
                false => self.leads(stretch, nodes, counters),
            };
            let Some(leads) = leads else { continue };
            let common =
                counts.iter().zip(&leads).map(|(count, &lead)| count.saturating_sub(lead)).min();
            for ((rank, lead), made) in self.members.iter().zip(leads).zip(&mut made) {
                let Some(calls) = stretch.get_mut(rank) else { continue };
                let linked = common.filter(|_| !lacks_none).unwrap_or(calls.count);
                (calls.linked, *made) = ((lead..lead + linked, *made), *made + linked);
                for (turn, clue) in std::mem::take(&mut calls.clues) {
                    let Some(number) = calls.number(turn) else { continue };
                    let instance = self.instances.entry(number).or_default();
                    match clue {
                        Clue::Flag(root) => instance.flagged = Some(root),
                        Clue::RootsSize => instance.sized = (instance.sized.0 + 1, *rank),
                        Clue::SendsNothing => instance.sending_nothing += 1,
                    }
                }
            }
        }
        self.stretches = stretches;
    }

    /// None if the call is not linked.
    pub fn part(&self, rank: RankId, entry: &Entry, comm: CommId) -> Option<Part> {
        use Collective::*;
        let number = self.stretches.get(&entry.turn.0)?.get(&rank)?.number(entry.turn.1)?;
        let (instance, members) = (self.instances.get(&number), self.members.len());
        let mut part = Part { comm, ..Part::new(PartKind::Collective(entry.kind)) };
        if calls::has_root(entry.kind) {
            let &Instance { flagged, sized: (count, sized), .. } = instance?;
            part.peer = (count == 1).then_some(sized).or(flagged)?;
        } else if entry.kind == Scan && comm != CommId::WORLD {
            part.tag = self.places[&rank] as i32;
        }
        // A call in place has no size of its own, and the other is that of all shares together.
        let (own, all) = match entry.kind {
            Bcast | Reduce => (entry.sent.max(entry.received), None),
            Alltoall => (None, entry.received),
            Scatter => (entry.received, entry.sent),
            Allreduce if entry.varies => (entry.received, None),
            Gather | Allgather => (entry.sent, entry.received),
            _ => (entry.sent, None),
        };
        let may_be_in_place =
            part.peer == rank || instance.is_some_and(|it| it.sending_nothing == members);
        Some(match own {
            Some(0) if entry.varies && !may_be_in_place => part.with_size(0),
            Some(bytes @ 1..) => Part { bytes, ..part },
            _ => Part { bytes: all.unwrap_or(0) / members as u64, ..part },
        })
    }
}

impl Calls {
    fn number(&self, turn: u64) -> Option<u64> {
        let (turns, first) = &self.linked;
        turns.contains(&turn).then(|| first + turn - turns.start)
    }
}
