//! Listing groups of any age in bounded *pieces*, and admitting what still grows with them.
//!
//! A running job adds a chunk to each rank every few seconds, so a group can have millions. Such a
//! group is listed a few ranks at a time, by requests that every release answers.

use std::ops::Range;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use ripplecast_trace::{RankId, ServerId};

use crate::inventory::{Selection, Sightings};
use crate::record::{GROUP_RANKS, Group, Key, Only};
use crate::vote::IMPORT;
use crate::{Owner, Store, StoreError};

/// A piece has about so many records, unless one rank alone has more.
pub(crate) const PIECE_RECORDS: u64 = 16_384;
/// What a record takes while its piece is listed, merged and checked.
const LISTED_BYTES: u64 = 400;
/// Work up to this size is bounded by its queue, and needs no admission.
const UNCOUNTED_BYTES: u64 = 1 << 20;
const COUNT_TIMEOUT: Duration = Duration::from_secs(1);

/// Gives its memory back when it is dropped.
pub type Reserved = Box<dyn Send + Sync>;
pub(crate) type Reserve = dyn Fn(u64) -> BoxFuture<'static, Reserved> + Send + Sync;

/// Whole groups, or some ranks of one.
#[derive(Clone)]
pub(crate) struct Piece {
    pub owner: Owner,
    pub numbers: Vec<u32>,
    /// Counted from the group's first.
    ranks: Range<u32>,
    /// About how many it has.
    records: u64,
}

impl Piece {
    /// Cuts up groups of a trace of `ranks` ranks, each given with its number of records.
    pub fn all(owner: Owner, ranks: u32, sizes: &[(u32, u64)]) -> Vec<Self> {
        let mut pieces = Vec::<Self>::new();
        for &(number, records) in sizes {
            match pieces.last_mut() {
                Some(last) if last.is_whole() && last.records + records <= PIECE_RECORDS => {
                    last.numbers.push(number);
                    last.records += records;
                }
                _ => pieces.extend(Self::of_group(Group { owner, number }, ranks, records)),
            }
        }
        pieces
    }

    fn of_group(group: Group, ranks: u32, records: u64) -> impl Iterator<Item = Self> {
        let count = group.ranks(ranks).count().max(1) as u32;
        let width = (PIECE_RECORDS * u64::from(count) / records.max(1)).clamp(1, count.into());
        let records = records * width / u64::from(count);
        (0..count).step_by(width as usize).map(move |first| {
            let end = Some(first + width as u32).filter(|&end| end < count).unwrap_or(GROUP_RANKS);
            Self { owner: group.owner, numbers: vec![group.number], ranks: first..end, records }
        })
    }

    pub fn of_rank(owner: Owner, RankId(rank): RankId) -> Self {
        let (number, place) = (rank / GROUP_RANKS, rank % GROUP_RANKS);
        Self { owner, numbers: vec![number], ranks: place..place + 1, records: 0 }
    }

    /// The same ranks of only these of its groups.
    pub fn within(&self, numbers: Vec<u32>) -> Self {
        Self { numbers, ..self.clone() }
    }

    fn is_whole(&self) -> bool {
        self.ranks == (0..GROUP_RANKS)
    }

    /// Whether it has its groups' blobs and manifests, which belong to no rank.
    pub fn is_last(&self) -> bool {
        self.ranks.end == GROUP_RANKS
    }

    pub fn groups(&self) -> impl Iterator<Item = Group> {
        self.numbers.iter().map(|&number| Group { owner: self.owner, number })
    }

    pub fn has(&self, rank: RankId) -> bool {
        self.ranks.contains(&(rank.0 % GROUP_RANKS))
    }

    /// Those that it has of one of its groups, in a trace of so many.
    pub fn ranks(&self, group: Group, all: u32) -> impl Iterator<Item = RankId> {
        group.ranks(all).filter(|&rank| self.has(rank))
    }

    /// Part of a group comes without the [votes](Store::add_votes).
    pub fn selection(&self) -> Selection {
        if self.is_whole() {
            return Selection::whole(self.owner, &self.numbers);
        }
        let mut groups = Vec::new();
        for group in self.groups() {
            let chunks = Only::From(self.ranks(group, u32::MAX).map(|rank| (rank, 0)).collect());
            let mut keys = vec![Key::Vote { group: group.number, term: IMPORT }];
            if self.is_last() {
                keys.extend([Key::Manifest { group: group.number }, Key::Blob]);
            }
            let all = keys.into_iter().map(|key| Some(key).into()).chain([chunks]);
            groups.extend(all.map(|only| (group.number, only)));
        }
        Selection { owner: self.owner, groups }
    }
}

/// The memory for listing these pieces in turn, if so much is kept of each record until the end.
pub(crate) fn memory_bytes(pieces: &[Piece], kept_bytes: u64) -> u64 {
    let records = || pieces.iter().map(|piece| piece.records);
    records().max().unwrap_or(0) * LISTED_BYTES + records().sum::<u64>() * kept_bytes
}

pub(crate) fn needs_admission(bytes: u64) -> bool {
    bytes > UNCOUNTED_BYTES
}

impl Store {
    /// Says, once, how to wait for so many bytes of the server's memory.
    pub fn reserve_with(
        &self,
        reserve: impl Fn(u64) -> BoxFuture<'static, Reserved> + Send + Sync + 'static,
    ) {
        self.0.reserve.get_or_init(|| Box::new(reserve));
    }

    pub(crate) async fn reserve(&self, bytes: u64) -> Option<Reserved> {
        Some(self.0.reserve.get().filter(|_| needs_admission(bytes))?(bytes).await)
    }

    /// About how many records each group has. It decides only how they are listed.
    pub(crate) async fn group_sizes(&self, owner: Owner, numbers: &[u32]) -> Vec<(u32, u64)> {
        let (layout, group) = (self.layout(), |number| Group { owner, number });
        let own = |&number: &u32| (number, u64::from(self.0.packs.tally(group(number)).records));
        let mut sizes = Vec::from_iter(numbers.iter().map(own));
        // A holder since the group began has been sent all of it.
        let is_known = |&(number, records): &(u32, u64)| {
            records > 0
                && layout.term(group(number)) == 0
                && layout.holders(group(number)).contains(&self.id())
        };
        if sizes.iter().all(is_known) {
            return sizes;
        }
        let holders = Vec::from_iter(numbers.iter().map(|&number| layout.holders(group(number))));
        let mut servers: Vec<ServerId> = holders.concat();
        servers.sort_unstable();
        servers.dedup();
        let groups = &Vec::from_iter(numbers.iter().copied().map(group));
        let ask = |server| async move {
            (server, self.count_records(server, groups, COUNT_TIMEOUT).await)
        };
        let mut replies = FuturesUnordered::from_iter(servers.into_iter().map(ask));
        let mut answers = vec![0; numbers.len()];
        while answers.iter().any(|&count| count < self.quorum())
            && let Some((server, reply)) = replies.next().await
        {
            let Ok(counts) = reply else { continue };
            for (position, records) in counts {
                if let Some((_, most)) = sizes.get_mut(position as usize) {
                    *most = records.max(*most);
                }
            }
            let held = answers.iter_mut().zip(&holders).filter(|it| it.1.contains(&server));
            held.for_each(|(count, _)| *count += 1);
        }
        sizes
    }

    /// Completes a piece's listing with the votes, if any of its keys needs them.
    pub(crate) async fn add_votes(
        &self,
        piece: &Piece,
        seen: &mut Sightings,
    ) -> Result<(), StoreError> {
        if !piece.is_whole()
            && let Some(id) = seen.contested().first()
        {
            seen.0.extend(self.votes_beside(piece.owner, *id).await?.0);
        }
        Ok(())
    }
}
