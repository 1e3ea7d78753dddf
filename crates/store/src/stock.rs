//! How many chunks each trace has, so that those which no server has any more can be missed.
//!
//! Each group is counted by its first holder. Sealed traces fall into *buckets*, and a server reports only
//! one weighted sum for each. The catalogue keeps the same sums of its seals, and only a bucket whose sums
//! differ is listed trace by trace.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ripplecast_net::Request;
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::pack::GroupTally;
use crate::record::{Group, Id, Key, mix};
use crate::spread::Spread;
use crate::{BlobRef, Owner, Store};

const MATCH_TIMEOUT: Duration = Duration::from_millis(500);
/// A server with more groups than this does not list them.
const MOST_GROUPS: usize = 1 << 17;

pub type Bucket = u8;

/// For each [`Bucket`], a sum over its sealed traces' chunks and roots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSums(Vec<u64>);

impl Default for BucketSums {
    fn default() -> Self {
        Self(vec![0; 1 << Bucket::BITS])
    }
}

impl BucketSums {
    pub fn bucket(owner: Owner) -> Bucket {
        (mix(owner.id()) >> (u64::BITS - Bucket::BITS)) as Bucket
    }

    /// Adds a seal with so many chunks, whose root is stored with them. A `sign` of -1 takes it off.
    pub fn add_seal(&mut self, owner: Owner, chunks: u64, sign: i64) {
        self.add(owner, Count { chunks, has_root: true }, sign);
    }

    fn add(&mut self, owner: Owner, Count { chunks, has_root }: Count, sign: i64) {
        let weight = mix(mix(owner.id())) | 1;
        let term = weight.wrapping_mul(chunks).wrapping_add(mix(weight) * u64::from(has_root));
        let sum = &mut self.0[usize::from(Self::bucket(owner))];
        *sum = sum.wrapping_add(term.wrapping_mul(sign as u64));
    }
}

/// What the catalogue says has been sealed.
pub trait Seals: Send + Sync {
    /// The root of the seal that fixes the chunks of `owner`, if it has one of its own.
    fn root(&self, owner: Owner) -> Option<BlobRef>;
    /// Of all those seals.
    fn sums(&self) -> BucketSums;
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stock {
    pub epoch: u64,
    /// Of the traces that are open, and those in the `listed` buckets.
    pub chunks: BTreeMap<Owner, u64>,
    /// The buckets whose sums were not the catalogue's. In all others, each seal has all its chunks.
    pub listed: BTreeSet<Bucket>,
    /// The owners whose holders differ, or whose manifests are still to be read.
    pub uneven: BTreeSet<Owner>,
    /// The owners whose seal's root its first holder lacks. Only the root leads to their chunks.
    pub rootless: BTreeSet<Owner>,
}

impl Stock {
    /// How many chunks of `owner` there are at least, unless repair or an upload is under way.
    /// Servers look at different moments, so a chunk that moves between them can be missed.
    ///
    /// The owner must have no seal of its own, or be in a listed bucket.
    pub fn chunks(&self, owner: Owner) -> Option<u64> {
        let found = self.chunks.get(&owner).filter(|_| !self.rootless.contains(&owner));
        (!self.uneven.contains(&owner)).then(|| found.copied().unwrap_or(0))
    }

    /// The same with none missed, if `earlier` ended before this count began. Where that found the
    /// holders even, the first of them had everything by its end, and keeps it for the epoch.
    pub fn all_chunks(&self, earlier: &Stock, owner: Owner) -> Option<u64> {
        earlier.chunks(owner).filter(|_| earlier.epoch == self.epoch).and(self.chunks(owner))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Count {
    chunks: u64,
    has_root: bool,
}

/// The chunks of the groups whose first holder this server is.
#[derive(Default)]
pub(crate) struct Shelves {
    sealed: BTreeMap<(Bucket, Owner), Count>,
    report: Report,
}

/// What a server tells of its [`Shelves`] in every count.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// After they were counted.
    pub epoch: u64,
    sums: BucketSums,
    open: BTreeMap<Owner, u64>,
    /// The owners with groups whose manifests have not been read since they last changed.
    unmatched: BTreeSet<Owner>,
}

impl Shelves {
    pub fn count(&mut self, store: &Store, layout: &Layout, owner: Owner, groups: &[GroupTally]) {
        if !matches!(owner, Owner::Trace(_)) {
            return;
        }
        let (Report { sums, open, unmatched, .. }, key) =
            (&mut self.report, (BucketSums::bucket(owner), owner));
        self.sealed.remove(&key).into_iter().for_each(|old| sums.add(owner, old, -1));
        open.remove(&owner);
        unmatched.remove(&owner);
        if groups.is_empty() {
            return;
        }
        let root = store.0.sealed.get().and_then(|seals| seals.root(owner));
        let groups = groups.iter().filter(|group| root.is_none() || group.has_manifest);
        unmatched.extend(groups.clone().any(|group| !group.is_matched).then_some(owner));
        let chunks = groups.map(|group| u64::from(group.chunks)).sum();
        let Some(root) = root else { return open.extend([(owner, chunks)]) };
        let group = Group { owner, number: Id { key: Key::Blob, hash: root.hash }.group() };
        let has_root = layout.holders(group).first() == Some(&store.id())
            && store.0.packs.has_blob(owner, root.hash);
        if chunks > 0 || has_root {
            sums.add(owner, Count { chunks, has_root }, 1);
            self.sealed.insert(key, Count { chunks, has_root });
        }
    }

    fn bucket(&self, bucket: Bucket) -> impl Iterator<Item = (Owner, Count)> {
        let range = (bucket, Owner::Trace(0))..=(bucket, Owner::Trace(u64::MAX));
        self.sealed.range(range).map(|(&(_, owner), &count)| (owner, count))
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct ListStock {
    buckets: BTreeSet<Bucket>,
    with_groups: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Listing {
    epoch: u64,
    sealed: Vec<(Owner, Count)>,
    open: Vec<(Owner, u64)>,
    unmatched: BTreeSet<Owner>,
    /// Of every group that it has, unless they are too many.
    groups: Vec<(Group, u32)>,
}

impl Spread for ListStock {
    const PROXIED: &'static str = "store.stock.proxied";
}

impl Request for ListStock {
    const NAME: &'static str = "store.stock";
    const CANCELLABLE: bool = true;
    type Reply = Listing;
}

impl Store {
    pub(crate) fn serve_stock(&self) {
        self.serve_proxy::<ListStock>();
        self.handle(|store, request: ListStock| async move { store.list_stock(request).await });
    }

    /// Holds the groups of these owners against their manifests, unless the disk is slow.
    async fn match_manifests(&self, owners: impl IntoIterator<Item = Owner>) {
        // Those that are not loaded were matched before that.
        let mut logs = Vec::from_iter(owners.into_iter().filter_map(|it| self.0.packs.loaded(it)));
        logs.retain(|log| !log.index.read().unmatched().is_empty());
        if !logs.is_empty() {
            let work = move || logs.iter().for_each(|log| log.match_all_manifests());
            tokio::time::timeout(MATCH_TIMEOUT, self.offload(work)).await.ok();
        }
    }

    pub(crate) async fn report_stock(&self) -> Report {
        let unmatched = {
            let mut census = self.census().await;
            let is_sealed =
                |it: &Owner| self.0.sealed.get().is_some_and(|all| all.root(*it).is_some());
            let sealed = census.shelves.report.open.keys().copied().filter(is_sealed);
            Vec::from_iter(sealed).into_iter().for_each(|owner| _ = census.count(self, owner));
            census.shelves.report.unmatched.clone()
        };
        self.match_manifests(unmatched).await;
        let report = self.census().await.shelves.report.clone();
        Report { epoch: self.layout().epoch, ..report }
    }

    async fn list_stock(&self, ListStock { buckets, with_groups }: ListStock) -> Listing {
        let mut listing = Listing::default();
        if with_groups {
            self.match_manifests(self.0.packs.logs().into_iter().map(|it| it.0)).await;
            let mut owners = self.0.packs.owners();
            owners.retain(|owner| matches!(owner, Owner::Trace(_)) && !self.is_deleted(*owner));
            let groups = owners.into_iter().flat_map(|owner| {
                let tallies = self.0.packs.tallies(owner).into_iter();
                tallies.map(move |it| (Group { owner, number: it.number }, it.chunks))
            });
            listing.groups.extend(groups.take(MOST_GROUPS));
        }
        let mut census = self.census().await;
        for &bucket in &buckets {
            // A trace loses its seal when it is deleted, even if a snapshot keeps its chunks.
            let has_no_seal =
                |it: &Owner| self.0.sealed.get().is_some_and(|all| all.root(*it).is_none());
            let unsealed = census.shelves.bucket(bucket).map(|it| it.0).filter(has_no_seal);
            Vec::from_iter(unsealed).into_iter().for_each(|owner| _ = census.count(self, owner));
            listing.sealed.extend(census.shelves.bucket(bucket));
        }
        let Report { open, unmatched, .. } = &census.shelves.report;
        let open = open.iter().filter(|it| buckets.contains(&BucketSums::bucket(*it.0)));
        listing.open.extend(open.map(|(owner, chunks)| (*owner, *chunks)));
        Listing { epoch: self.layout().epoch, unmatched: unmatched.clone(), ..listing }
    }

    /// Adds up all servers' reports. None if the membership has changed, or a server no longer answers.
    pub(crate) async fn add_up_stock(
        &self,
        layout: &Layout,
        reports: Vec<Report>,
        uneven: BTreeSet<Owner>,
        time_limit: Duration,
    ) -> Option<Stock> {
        let mut stock = Stock { epoch: layout.epoch, uneven, ..Stock::default() };
        let mut rest = self.0.sealed.get().map(|seals| seals.sums()).unwrap_or_default();
        for report in reports {
            (report.epoch == layout.epoch).then_some(())?;
            rest.0
                .iter_mut()
                .zip(report.sums.0)
                .for_each(|(rest, sum)| *rest = rest.wrapping_sub(sum));
            report.open.into_iter().for_each(|it| *stock.chunks.entry(it.0).or_default() += it.1);
            stock.uneven.extend(report.unmatched);
        }
        stock.listed.extend((0..=Bucket::MAX).filter(|&bucket| rest.0[usize::from(bucket)] != 0));
        if stock.listed.is_empty() {
            return Some(stock);
        }
        stock.chunks.retain(|owner, _| !stock.listed.contains(&BucketSums::bucket(*owner)));
        let request = ListStock { buckets: stock.listed.clone(), with_groups: false };
        let mut rooted = BTreeSet::new();
        for (_, listing) in self.ask_all(layout.live(), &request, time_limit).await {
            let listing = listing.ok().filter(|it| it.epoch == layout.epoch)?;
            for (owner, Count { chunks, has_root }) in listing.sealed {
                *stock.chunks.entry(owner).or_default() += chunks;
                if has_root { &mut rooted } else { &mut stock.rootless }.insert(owner);
            }
            for (owner, chunks) in listing.open {
                *stock.chunks.entry(owner).or_default() += chunks;
                // That server has not heard of the seal, and may have its root.
                rooted.insert(owner);
            }
            stock.uneven.extend(listing.unmatched);
        }
        stock.rootless.retain(|owner| !rooted.contains(owner));
        Some(stock)
    }

    /// How many chunks of each owner the servers that answer have, at least.
    pub(crate) async fn reachable_chunks(
        &self,
        servers: Vec<ripplecast_trace::ServerId>,
        time_limit: Duration,
    ) -> BTreeMap<Owner, u64> {
        let request = ListStock { buckets: (0..=Bucket::MAX).collect(), with_groups: true };
        let (mut of_firsts, mut groups) = (BTreeMap::<Owner, u64>::new(), BTreeMap::new());
        for listing in
            self.ask_all(servers, &request, time_limit).await.into_iter().flat_map(|it| it.1)
        {
            let sealed = listing.sealed.into_iter().map(|(owner, count)| (owner, count.chunks));
            sealed.chain(listing.open).for_each(|it| *of_firsts.entry(it.0).or_default() += it.1);
            for (group, chunks) in listing.groups {
                let most = groups.entry(group).or_insert(0);
                *most = chunks.max(*most);
            }
        }
        let mut reachable = BTreeMap::<Owner, u64>::new();
        groups
            .into_iter()
            .for_each(|it| *reachable.entry(it.0.owner).or_default() += u64::from(it.1));
        for (owner, chunks) in of_firsts {
            let most = reachable.entry(owner).or_default();
            *most = chunks.max(*most);
        }
        reachable
    }
}
