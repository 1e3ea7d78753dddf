//! The collectives of a window, each with the members that have entered it so far.

use std::ops::Range;
use std::sync::OnceLock;

use rayon::prelude::*;
use ripplecast_tile::{Group, Shard};
use ripplecast_trace::{Collective, prefetch};
use rustc_hash::FxHashMap;

use super::possible::Holder;
use super::track::{Half, Standing, Track};
use super::wait::Source;
use crate::read::{Role, SPARSE};
use crate::survey::synchronises;
use crate::table::Table;
use crate::{BuildError, Recipe};

/// One rank's half of a collective.
#[derive(Clone, Copy, Debug)]
pub(super) struct Member {
    pub rank: u32,
    pub half: u32,
}

impl Member {
    pub fn half(self, tracks: &[Track]) -> &Half {
        &tracks[self.rank as usize].halves[self.half as usize]
    }

    /// The end of the call that closes it, if that is in this window.
    pub fn end_ns(self, tracks: &[Track]) -> Option<i64> {
        let (track, half) = (&tracks[self.rank as usize], self.half(tracks));
        let closer = (half.closed_by as usize).checked_sub(1).filter(|_| track.has_closed(half));
        Some(track.calls[closer?].end_ns)
    }

    /// The same, if that call waits for other members.
    pub fn exit_ns(self, tracks: &[Track]) -> Option<i64> {
        let half = self.half(tracks);
        let is_leaf = half.role == Role::Collective(Collective::Gather) && half.peer != self.rank;
        self.end_ns(tracks).filter(|_| half.peer != SPARSE && !is_leaf)
    }
}

/// The start of a call that others may depend on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Entry {
    pub start_ns: i64,
    pub tight: bool,
    /// Whether the low end of a range has that call start earlier, as part of one long wait.
    pub is_idle: bool,
}

#[derive(Debug)]
pub(super) struct Instance {
    pub group: Group,
    pub off_node: bool,
    pub root: Option<Member>,
    pub entered: u32,
    /// Members that have closed it by the end of the window.
    pub closed: u32,
    /// Whether any that depends on all members closes it in this window.
    pub closing: bool,
    pub first_start_ns: i64,
    /// Where members' shares are collected, the least of [`Member::exit_ns`].
    pub first_exit_ns: i64,
    pub last: Entry,
    /// The same of the members that others wait for.
    pub last_giver: Option<Entry>,
    /// Whether any member has a share.
    pub has_share: bool,
    /// For each shard with members, their range in [`Collectives::members`].
    pub parts: Vec<(u32, Range<usize>)>,
    /// When members entered MPI for it, in order. Only needed for calls that took too long.
    pub entries: OnceLock<Vec<(Entry, u32, Source)>>,
    /// By [`Awaited`](super::reach::Awaited), the moments that its library makes members wait for.
    pub awaited: [OnceLock<Vec<(Entry, Source)>>; 4],
    /// By [`Moment`](crate::habits::Moment), those that members may wait for.
    pub holders: [OnceLock<Vec<Holder>>; 2],
    /// For a scan, by rank: the last entry of the members before.
    prefixes: OnceLock<FxHashMap<u32, Entry>>,
    /// The members that others wait for, in order of entry. Only needed if one leaves early.
    givers: OnceLock<Vec<Member>>,
}

impl Instance {
    pub fn is_whole(&self) -> bool {
        self.entered == self.group.members
    }

    /// Whether all wait for each other in its kind, and the last to enter gives nothing.
    pub fn ends_empty(&self) -> bool {
        let Group { kind, .. } = self.group;
        synchronises(kind)
            && self.is_whole()
            && self.last_giver.is_none_or(|it| it.start_ns < self.last.start_ns)
    }

    /// Its last entry, if a library may hold `half` for that though no data calls for it.
    pub fn needless_cause(&self, number: usize, half: &Half) -> Option<Source> {
        match synchronises(self.group.kind) && self.is_whole() && half.peer != SPARSE {
            true if half.gets_nothing() => Some(Source::Last(number)),
            true if self.ends_empty() => Some(Source::Everyone(number)),
            _ => None,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Collectives {
    pub all: Vec<Instance>,
    /// By key.
    pub index_of: FxHashMap<u64, usize>,
    /// By shard.
    members: Vec<Vec<Member>>,
}

impl Collectives {
    /// Joins the shards' shares of the collectives, and makes each the partner of its members' halves.
    pub fn gather(
        recipe: &Recipe,
        tracks: &[Track],
        shares: Vec<Share>,
    ) -> Result<Self, BuildError> {
        let mut this = Self::default();
        let mut indices = Vec::new();
        for (members, parts) in shares {
            this.members.push(members);
            let mut add = |(key, part): (u64, Instance)| {
                let index = *this.index_of.entry(key).or_insert(this.all.len());
                match this.all.get_mut(index) {
                    Some(whole) => whole.add(part),
                    None => this.all.push(part),
                }
                (index, this.all[index].parts.len() - 1)
            };
            indices.push(parts.into_iter().map(&mut add).collect::<Vec<_>>());
        }
        let half = |member: Member| member.half(tracks);
        let clash = indices.par_iter().find_map_first(|indices| {
            indices.iter().find_map(|&(index, part)| {
                let instance = &this.all[index];
                let first = this.part(&instance.parts[0])[0];
                let members = this.part(&instance.parts[part]).iter();
                let mut members = members.inspect(|&&member| half(member).set_collective(index));
                Some([first, *members.find(|&&member| half(member).role != half(first).role)?])
            })
        });
        let Some(clash) = clash else { return Ok(this) };
        let [a, b] = clash.map(|member| {
            let Role::Collective(kind) = half(member).role else { unreachable!("it is a member") };
            let at_ns = half(member).start_ns + recipe.plan.origin.0;
            format!("rank {} calls {kind:?} at {at_ns} ns", member.rank).to_lowercase()
        });
        let comm = recipe.communicators[half(clash[0]).comm as usize].id;
        Err(BuildError::refused(
            format!("the collectives on communicator {comm} do not line up: {a} where {b}"),
            "give each communicator its own number, and record every member's collectives",
        ))
    }

    pub fn part(&self, (shard, range): &(u32, Range<usize>)) -> &[Member] {
        &self.members[*shard as usize][range.clone()]
    }

    pub fn members<'a>(&'a self, instance: &'a Instance) -> impl Iterator<Item = Member> + 'a {
        instance.parts.iter().flat_map(|part| self.part(part)).copied()
    }

    pub fn member(&self, instance: &Instance, rank: u32) -> Option<Member> {
        instance.parts.iter().map(|part| self.part(part)).find_map(|members| {
            Some(members[members.binary_search_by_key(&rank, |member| member.rank).ok()?])
        })
    }

    /// The members that give data and enter before `time_ns`, in order of entry.
    pub fn givers<'a>(&self, of: &'a Instance, time_ns: i64, tracks: &[Track]) -> &'a [Member] {
        let givers = of.givers.get_or_init(|| {
            let gives = |member: &Member| !member.half(tracks).gives_nothing();
            let mut givers: Vec<_> = self.members(of).filter(gives).collect();
            givers.sort_unstable_by_key(|member| (member.half(tracks).start_ns, member.rank));
            givers
        });
        &givers[..givers.partition_point(|member| member.half(tracks).start_ns < time_ns)]
    }

    /// A scan's members in the order of their places.
    pub fn in_order(&self, scan: &Instance, tracks: &[Track]) -> Vec<Member> {
        let mut members: Vec<_> = self.members(scan).collect();
        members.sort_unstable_by_key(|member| (member.half(tracks).peer as i32, member.rank));
        members
    }

    /// The last entry of the members of a scan that come before `rank`, if any do. One that is not
    /// in the window yet counts as entering at the end of time.
    pub fn prefix(&self, scan: &Instance, rank: u32, tracks: &[Track]) -> Option<Entry> {
        let prefixes = scan.prefixes.get_or_init(|| {
            let members = self.in_order(scan, tracks);
            let tag = |member: &Member| member.half(tracks).peer as i32;
            let by_rank = scan.group.members as usize == tracks.len()
                && members.first().map(tag) == members.last().map(tag);
            let mut last = None;
            let prefix = |(present, member): (i32, &Member)| {
                let place = if by_rank && present > 0 { member.rank as i32 } else { tag(member) };
                let lacks = !scan.is_whole() && present < place;
                let before = if lacks {
                    Some(Entry { start_ns: i64::MAX, ..Entry::default() })
                } else {
                    last
                };
                last = last.max(Some(member.half(tracks).entry()));
                Some((member.rank, before?))
            };
            (0..).zip(&members).filter_map(prefix).collect()
        });
        prefixes.get(&rank).copied()
    }
}

impl Instance {
    fn add(&mut self, part: Self) {
        self.root = self.root.or(part.root);
        self.entered += part.entered;
        self.closed += part.closed;
        self.closing |= part.closing;
        self.first_start_ns = self.first_start_ns.min(part.first_start_ns);
        self.first_exit_ns = self.first_exit_ns.min(part.first_exit_ns);
        self.last = self.last.max(part.last);
        self.last_giver = self.last_giver.max(part.last_giver);
        self.has_share |= part.has_share;
        self.parts.extend(part.parts);
    }
}

/// One shard's members, collective after collective, and its share of each under its key.
pub(super) type Share = (Vec<Member>, Vec<(u64, Instance)>);

pub(super) fn in_shard(recipe: &Recipe, tracks: &[Track], id: u32, shard: &Shard) -> Share {
    let (mut keys, mut parts, mut members) = (Table::default(), Vec::<Instance>::new(), Vec::new());
    for (place, rank) in shard.ranks.iter().enumerate() {
        let ahead = |by: usize| shard.ranks.get(place + by).map(|rank| &tracks[rank.index()]);
        if let (Some(near), Some(far)) = (ahead(4), ahead(8)) {
            prefetch(far.index.collectives());
            near.index
                .collectives()
                .iter()
                .take(16)
                .for_each(|&at| prefetch(&near.halves[at as usize..][..1]));
        }
        let track = &tracks[rank.index()];
        for &index in track.index.collectives() {
            let half = &track.halves[index as usize];
            let Role::Collective(kind) = half.role else { continue };
            let (number, member) =
                (keys.number(half.key) as usize, Member { rank: rank.0, half: index });
            let entry = half.entry();
            if number == parts.len() {
                let comm = &recipe.communicators[half.comm as usize];
                let (root, entered, closed, closing, shares, entries, prefixes) =
                    Default::default();
                parts.push(Instance {
                    group: Group { kind, members: comm.members, nodes: comm.nodes },
                    off_node: comm.nodes > 1,
                    root,
                    entered,
                    closed,
                    closing,
                    first_start_ns: half.start_ns,
                    first_exit_ns: i64::MAX,
                    last: entry,
                    last_giver: None,
                    has_share: false,
                    givers: OnceLock::new(),
                    awaited: Default::default(),
                    holders: Default::default(),
                    parts: shares,
                    entries,
                    prefixes,
                });
            }
            let part = &mut parts[number];
            part.root = part.root.or((half.peer == rank.0).then_some(member));
            part.entered += 1;
            part.has_share |= half.standing != Standing::Empty;
            part.closed += u32::from(track.has_closed(half));
            part.closing |= half.closed_by > 0 && track.has_closed(half) && half.peer != SPARSE;
            part.first_start_ns = part.first_start_ns.min(half.start_ns);
            part.last = part.last.max(entry);
            part.last_giver = part.last_giver.max((!half.gives_nothing()).then_some(entry));
            if half.role.collects_shares() {
                part.first_exit_ns =
                    part.first_exit_ns.min(member.exit_ns(tracks).unwrap_or(i64::MAX));
            }
            members.push((number as u32, member));
        }
    }
    let (mut next, mut end) = (Vec::with_capacity(parts.len()), 0);
    for part in &mut parts {
        next.push(end);
        part.parts.push((id, end..end + part.entered as usize));
        end += part.entered as usize;
    }
    let mut sorted = vec![Member { rank: 0, half: 0 }; members.len()];
    for (number, member) in members {
        sorted[next[number as usize]] = member;
        next[number as usize] += 1;
    }
    (sorted, keys.items.into_iter().zip(parts).collect())
}
