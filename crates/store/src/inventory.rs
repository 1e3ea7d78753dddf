//! Finding out what an open trace holds, when no seal says what to look for.
//!
//! Only an inventory may conclude that something is absent. It hears from every member, or from all
//! but one machine if none of the others is in doubt about its own disk. Since two machines
//! fsynced whatever was acknowledged, it then hears of all of it. Doubt does not matter if that
//! machine is not [thin](crate::lapse). A member that is down counts until it is covered. One that
//! has been given another machine's name counts as a machine of its own until the next complete count.
//!
//! Where a trace is on copysets, it asks only the members that may have had the groups. A few servers
//! may all be behind together, so the catalogue then confirms that their membership is the latest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use ripplecast_net::{Lane, Request};
use ripplecast_trace::{ChunkHash, RankId, ServerId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::layout::Layout;
use crate::pieces::Piece;
use crate::read::Wanted;
use crate::record::{Entry, GROUP_RANKS, Group, Id, Key, Only};
use crate::spread::Spread;
use crate::store::ASK_TIMEOUT;
use crate::{Owner, Store, StoreError};

/// How long the last holder is waited for, once a quorum has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);
/// A source that takes longer over a listing is done without, if the others are sure to have all.
const SLOW_SOURCE: Duration = Duration::from_secs(1);
/// A list of up to so many records goes by the fast lane.
const SMALL_LIST: u64 = 2048;

pub(crate) type EpochCheck = dyn Fn() -> BoxFuture<'static, Result<u64, StoreError>> + Send + Sync;
/// Each group's sources among the servers that answer, and whether those are sure to have all uploads.
type Reachable = (BTreeMap<u32, Sources>, Result<(), StoreError>);

/// Asks which of an owner's groups a server has records of.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Holdings(pub Owner);

#[derive(Serialize, Deserialize)]
pub(crate) struct Held {
    epoch: u64,
    trust: Trust,
    pub groups: Vec<u32>,
}

/// How far a server's word counts that it lacks something.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Trust {
    Full,
    /// It may have lost something.
    InDoubt,
    /// It may have more than it can tell, in packs from before its start.
    Blind {
        was_thin: bool,
    },
}

/// Who has told all that it has of an owner.
pub(crate) struct Attendance {
    owner: Owner,
    silent: BTreeSet<ServerId>,
    /// Each with whether it was thin at its start.
    blind: Vec<(ServerId, bool)>,
    doubters: Vec<ServerId>,
}

impl Attendance {
    /// Of `servers`, it leaves out those that are covered, or have been down since before the owner.
    pub fn expecting(layout: &Layout, owner: Owner, mut servers: Vec<ServerId>) -> Self {
        servers.retain(|&it| {
            layout.is_live(it) || !layout.is_covered(it) && layout.has_changed(it, owner)
        });
        Self {
            owner,
            silent: servers.into_iter().collect(),
            blind: Vec::new(),
            doubters: Vec::new(),
        }
    }

    pub fn hear(&mut self, server: ServerId, trust: Trust) {
        self.silent.remove(&server);
        match trust {
            Trust::Full => {}
            Trust::InDoubt => self.doubters.push(server),
            Trust::Blind { was_thin } => self.blind.push((server, was_thin)),
        }
    }
}

impl Spread for Holdings {
    const PROXIED: &'static str = "store.holdings.proxied";
    const AWAITS_SILENT: bool = false;
}

impl Request for Holdings {
    const NAME: &'static str = "store.holdings";
    type Reply = Held;
}

/// Some records of some of an owner's groups.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Selection {
    pub owner: Owner,
    pub groups: Vec<(u32, Only)>,
}

impl Selection {
    pub fn of(Group { owner, number }: Group, only: impl Into<Only>) -> Self {
        Self { owner, groups: vec![(number, only.into())] }
    }

    pub fn whole(owner: Owner, numbers: &[u32]) -> Self {
        Self { owner, groups: numbers.iter().map(|&number| (number, None.into())).collect() }
    }
}

/// A server's epoch, and its entries with whether each is sound.
type Listed = (u64, Vec<(Entry, bool)>);

#[derive(Serialize, Deserialize)]
struct List<const SMALL: bool>(Selection);

impl<const SMALL: bool> Request for List<SMALL> {
    const NAME: &'static str = if SMALL { "store.list.small" } else { "store.list" };
    const LANE: Lane = if SMALL { Lane::Fast } else { Lane::Bulk };
    type Reply = Listed;
}

/// Where all of one group's acknowledged records are, for as long as the epoch lasts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sources {
    epoch: u64,
    /// Holders come last: records move towards them, so none can slip by unseen.
    servers: Vec<ServerId>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Sighting {
    pub bytes: u32,
    /// Those whose copy is sound.
    pub servers: Vec<ServerId>,
    /// How many of them voted for this variant.
    pub votes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Sightings(pub BTreeMap<Id, Sighting>);

impl Sightings {
    pub fn add(&mut self, server: ServerId, entries: Vec<(Entry, bool)>) {
        for (Entry { id, bytes, voteless }, is_sound) in entries {
            let sighting = self.0.entry(id).or_insert(Sighting { bytes, ..Sighting::default() });
            sighting.servers.extend(is_sound.then_some(server));
            sighting.votes += usize::from(!voteless);
        }
    }

    /// The variants of all keys that should have one, and have several.
    pub fn contested(&self) -> Vec<Id> {
        let has_rival = |id: &Id| self.0.range(Id::variants(id.key)).nth(1).is_some();
        self.0.keys().copied().filter(|id| id.key.conflict().is_some() && has_rival(id)).collect()
    }

    /// The variants of a key, the likeliest to have been acknowledged first.
    pub fn variants(&self, key: Key) -> Vec<(Id, &Sighting)> {
        let mut variants: Vec<_> =
            self.0.range(Id::variants(key)).map(|(id, s)| (*id, s)).collect();
        variants.sort_by_key(|(_, sighting)| std::cmp::Reverse(sighting.votes));
        variants
    }
}

pub(crate) fn changing() -> StoreError {
    StoreError::Unavailable("the cluster's membership is changing".into())
}

/// A chunk that a server has just listed.
pub struct FoundChunk {
    owner: Owner,
    id: Id,
    pub size_bytes: usize,
}

impl Store {
    pub(crate) fn serve_inventory(&self) {
        self.serve_proxy::<Holdings>();
        self.handle(|store, Holdings(owner)| async move {
            store.load(owner).await;
            let (epoch, trust) = (store.layout().epoch, store.trust(owner));
            let groups = store.0.packs.log(owner).map(|log| log.index.read().groups());
            Held { epoch, trust, groups: groups.unwrap_or_default() }
        });
        async fn answer(store: Store, Selection { owner, groups }: Selection) -> Listed {
            if store.is_withheld() {
                return Listed::default();
            }
            let list = move |store: &Store| {
                let list = |(number, only)| store.0.packs.list(Group { owner, number }, &only);
                groups.into_iter().flat_map(list).collect()
            };
            let entries = store.consult(owner, list).await;
            (store.layout().epoch, entries)
        }
        self.handle(|store, List::<true>(selection)| answer(store, selection));
        self.handle(|store, List::<false>(selection)| answer(store, selection));
    }

    /// What one server has. This server's own copy, if it has one, tells how much to expect.
    pub(crate) async fn list(
        &self,
        server: ServerId,
        selection: Selection,
    ) -> Result<Listed, StoreError> {
        let groups =
            selection.groups.iter().map(|it| Group { owner: selection.owner, number: it.0 });
        match groups.map(|group| u64::from(self.0.packs.tally(group).records)).sum() {
            1..=SMALL_LIST => self.call(server, &List::<true>(selection), ASK_TIMEOUT).await,
            _ => self.call(server, &List::<false>(selection), ASK_TIMEOUT).await,
        }
    }

    /// Whether a blob can be read, and is on as many machines as this cluster keeps copies on.
    pub async fn has_all_copies(&self, blob: &crate::BlobRef) -> Result<bool, StoreError> {
        self.get(blob).await?;
        let layout = self.layout();
        for id in self.records_of(blob).await? {
            let group = Group { owner: blob.owner, number: id.group() };
            let mut copies = 0;
            for holder in layout.holders(group) {
                let reply = self.list(holder, Selection::of(group, Some(id.key))).await;
                copies += usize::from(reply.is_ok_and(|(_, held)| {
                    held.iter().any(|(entry, is_sound)| entry.id == id && *is_sound)
                }));
            }
            if copies < layout.wanted_copies.max(1) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(crate) fn trust(&self, owner: Owner) -> Trust {
        // Only loading shows whether the packs still give all that they had.
        let _loaded = self.0.packs.log(owner);
        if self.is_blind_to(owner) {
            Trust::Blind { was_thin: self.was_thin_at_start(owner) }
        } else if self.doubt().is_some() && self.layout().has_changed(self.id(), owner) {
            Trust::InDoubt
        } else {
            Trust::Full
        }
    }

    /// Whether the silent and blind servers may have the only copies of something acknowledged.
    pub(crate) fn may_hide_data(
        &self,
        layout: &Layout,
        owner: Option<Owner>,
        silent: &[ServerId],
        blind: &[(ServerId, bool)],
        doubters: &[ServerId],
    ) -> bool {
        // What a blind server has taken since its start is in packs that it can tell of.
        let unheard = || blind.iter().copied().chain(silent.iter().map(|&id| (id, true)));
        let is_thin = |owner| unheard().any(|(id, may_be)| may_be && layout.is_thin(id, owner));
        // Of the two others that wrote each upload, at most one is on an old disk, unless they have
        // turned out to share a machine.
        let have_merged = layout.former_machines(doubters.iter().copied(), owner)
            > layout.machines(doubters.iter().copied());
        let doubters = if owner.is_none_or(is_thin) || have_merged { doubters } else { &[] };
        unheard().next().is_some_and(|(first, _)| {
            let unsure = unheard().map(|it| it.0).chain(doubters.iter().copied());
            layout.former_machines(unsure, owner) >= self.quorum()
                || layout.has_lost_other_than(first, owner)
        })
    }

    pub(crate) fn check_attendance(
        &self,
        layout: &Layout,
        Attendance { owner, silent, blind, doubters }: &Attendance,
    ) -> Result<(), StoreError> {
        let unheard: Vec<_> = silent.iter().copied().collect();
        if !self.may_hide_data(layout, Some(*owner), &unheard, blind, doubters) {
            return Ok(());
        }
        let away = silent.iter().min_by_key(|server| layout.is_live(**server));
        let unreadable = || StoreError::lost_packs(blind.iter().map(|it| it.0));
        Err(away.map_or_else(unreadable, |&server| StoreError::Away(server)))
    }

    /// Says, once, how to get an epoch that is at least the latest from before the call.
    pub fn confirm_epoch_with(
        &self,
        check: impl Fn() -> BoxFuture<'static, Result<u64, StoreError>> + Send + Sync + 'static,
    ) {
        self.0.epoch_check.get_or_init(|| Box::new(check));
    }

    /// Succeeds if enough servers answer to tell all that was acknowledged of a trace.
    pub async fn check_reachable(&self, owner: Owner, ranks: u32) -> Result<(), StoreError> {
        self.inventory(owner, (0..ranks.div_ceil(GROUP_RANKS)).collect()).await.map(drop)
    }

    /// The sources of each of the groups `numbers`.
    pub(crate) async fn inventory(
        &self,
        owner: Owner,
        numbers: Vec<u32>,
    ) -> Result<BTreeMap<u32, Sources>, StoreError> {
        self.inventory_without(owner, numbers, None).await
    }

    /// The same as if one server were silent.
    async fn inventory_without(
        &self,
        owner: Owner,
        numbers: Vec<u32>,
        slow: Option<ServerId>,
    ) -> Result<BTreeMap<u32, Sources>, StoreError> {
        let layout = self.layout();
        let (sources, proof) = match self.0.epoch_check.get().filter(|_| layout.copysets(owner) > 0)
        {
            None => {
                self.sources_among(&layout, (layout.with(|_| true), slow), owner, numbers).await?
            }
            Some(latest_epoch) => {
                let servers = layout.possible_havers(owner, &numbers);
                let is_latest = async {
                    (latest_epoch().await? <= layout.epoch).then_some(()).ok_or_else(changing)
                };
                let asked = self.sources_among(&layout, (servers, slow), owner, numbers);
                tokio::try_join!(biased; asked, is_latest)?.0
            }
        };
        proof.map(|()| sources)
    }

    /// It asks every member.
    pub(crate) async fn reachable_sources(
        &self,
        owner: Owner,
        numbers: Vec<u32>,
    ) -> Result<Reachable, StoreError> {
        let layout = self.layout();
        self.sources_among(&layout, (layout.with(|_| true), None), owner, numbers).await
    }

    async fn sources_among(
        &self,
        layout: &Layout,
        (mut servers, slow): (Vec<ServerId>, Option<ServerId>),
        owner: Owner,
        numbers: Vec<u32>,
    ) -> Result<Reachable, StoreError> {
        let mut attendance = Attendance::expecting(layout, owner, servers.clone());
        let is_asked = |server: &ServerId| layout.is_live(*server) && Some(*server) != slow;
        servers.retain(is_asked);
        let mut havers = BTreeMap::<u32, Vec<ServerId>>::new();
        let mut hear = |attendance: &mut Attendance, server, reply| {
            let Ok(Held { epoch, trust, groups }) = reply else { return Ok(()) };
            attendance.hear(server, trust);
            groups.into_iter().for_each(|n| havers.entry(n).or_default().push(server));
            (epoch == layout.epoch).then_some(()).ok_or_else(changing)
        };
        let (request, deadline) = (&Holdings(owner), Instant::now() + ASK_TIMEOUT);
        for (server, reply) in self.ask_all(servers, request, ASK_TIMEOUT).await {
            hear(&mut attendance, server, reply)?;
        }
        // Those that answer no ping may only be busy, so they get their time if they are needed.
        let time_limit = deadline.saturating_duration_since(Instant::now());
        let ask = |server| async move { (server, self.call(server, request, time_limit).await) };
        let mut late = FuturesUnordered::from_iter(
            attendance.silent.iter().copied().filter(is_asked).map(ask),
        );
        while self.check_attendance(layout, &attendance).is_err()
            && let Some((server, reply)) = late.next().await
        {
            hear(&mut attendance, server, reply)?;
        }
        if layout.epoch == 0 {
            return Err(changing());
        }
        let proof = self.check_attendance(layout, &attendance);
        let silent = attendance.silent;
        let sources = numbers.into_iter().map(|number| {
            let holders = layout.sorted_holders(Group { owner, number });
            let mut servers = havers.remove(&number).unwrap_or_default();
            servers.retain(|server| !holders.contains(server));
            servers.extend(holders.into_iter().filter(|holder| !silent.contains(holder)));
            (number, Sources { epoch: layout.epoch, servers })
        });
        Ok((sources.collect(), proof))
    }

    /// What some groups' sources have, which includes all that was acknowledged before the inventory.
    ///
    /// If it goes around a slow one, `sources` are left without that.
    pub(crate) async fn list_all(
        &self,
        selection: Selection,
        sources: &mut Sources,
    ) -> Result<Sightings, StoreError> {
        let (mut sightings, mut next, mut may_go_around) = (Sightings::default(), 0, true);
        while let Some(&server) = sources.servers.get(next) {
            tokio::select! {
                biased;
                reply = self.list(server, selection.clone()) => {
                    let (epoch, entries) = reply?;
                    if epoch != sources.epoch {
                        return Err(changing());
                    }
                    sightings.add(server, entries);
                    next += 1;
                }
                // What the others said before that inventory is not covered by its proof.
                others = self.go_around(server, &selection), if may_go_around => {
                    (*sources, sightings, next) = (others, Sightings::default(), 0);
                    may_go_around = false;
                }
            }
        }
        Ok(sightings)
    }

    /// Resolves once a server has been slow, if other sources are sure to have all without it.
    async fn go_around(&self, slow: ServerId, selection: &Selection) -> Sources {
        sleep(SLOW_SOURCE).await;
        let numbers = BTreeSet::from_iter(selection.groups.iter().map(|it| it.0));
        let others = self.inventory_without(selection.owner, Vec::from_iter(numbers), Some(slow));
        let mut others = BTreeSet::from_iter(others.await.unwrap_or_default().into_values());
        match others.pop_first().filter(|_| others.is_empty()) {
            Some(common) => common,
            None => std::future::pending().await,
        }
    }

    /// A piece as [`Self::list_all`] gives it, with the votes that it needs.
    pub(crate) async fn list_piece(
        &self,
        piece: &Piece,
        sources: &mut Sources,
    ) -> Result<Sightings, StoreError> {
        let mut seen = self.list_all(piece.selection(), sources).await?;
        self.add_votes(piece, &mut seen).await.map(|()| seen)
    }

    /// What a quorum of each group's holders has. It proves nothing about what they lack.
    pub(crate) async fn list_holders(&self, selection: Selection) -> Result<Sightings, StoreError> {
        Ok(self.list_holders_with_epoch(selection).await?.0)
    }

    /// The same with an epoch that none of them had left before it had all that.
    pub(crate) async fn list_holders_with_epoch(
        &self,
        Selection { owner, groups }: Selection,
    ) -> Result<(Sightings, u64), StoreError> {
        let (layout, mut shares) = (self.layout(), BTreeMap::<ServerId, Vec<usize>>::new());
        for (position, &(number, _)) in groups.iter().enumerate() {
            for holder in layout.holders(Group { owner, number }) {
                shares.entry(holder).or_default().push(position);
            }
        }
        let ask = |(server, share): (ServerId, Vec<usize>)| {
            let groups = share.iter().map(|&position| groups[position].clone()).collect();
            async move { (server, share, self.list(server, Selection { owner, groups }).await) }
        };
        let mut replies: FuturesUnordered<_> = shares.into_iter().map(ask).collect();
        let (mut sightings, mut answers, mut epoch) =
            (Sightings::default(), vec![0; groups.len()], 0);
        let too_few = |answers: &[usize]| answers.iter().copied().find(|&it| it < self.quorum());
        let mut deadline = Instant::now() + 2 * ASK_TIMEOUT;
        while let Ok(Some((server, share, reply))) = timeout_at(deadline, replies.next()).await {
            let Ok((theirs, entries)) = reply else { continue };
            epoch = epoch.max(theirs);
            sightings.add(server, entries);
            share.into_iter().for_each(|position| answers[position] += 1);
            if too_few(&answers).is_none() {
                deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
            }
        }
        if let Some(answers) = too_few(&answers) {
            let cause = format!("only {answers} of the servers that hold the data can be reached");
            return Err(StoreError::Unavailable(cause));
        }
        Ok((sightings, epoch))
    }

    /// Reads back an uploaded chunk. `None` means that it was never acknowledged.
    ///
    /// `hash` says which bytes are meant. It is needed only where an earlier release took several.
    pub async fn read_back(
        &self,
        owner: Owner,
        rank: RankId,
        number: u32,
        hash: Option<ChunkHash>,
    ) -> Result<Option<Bytes>, StoreError> {
        match self.find_chunk(owner, rank, number, hash).await? {
            Some(found) => self.read_found(found).await,
            None => Ok(None),
        }
    }

    /// The first half of [`Self::read_back`], for a caller that needs the size before the bytes.
    pub async fn find_chunk(
        &self,
        owner: Owner,
        rank: RankId,
        number: u32,
        hash: Option<ChunkHash>,
    ) -> Result<Option<FoundChunk>, StoreError> {
        let (key, group) =
            (Key::Chunk { rank, number }, Group { owner, number: rank.0 / GROUP_RANKS });
        let choose = |sightings: &Sightings| {
            let variants = sightings.variants(key);
            let found = match (hash, &variants[..]) {
                (Some(hash), _) => variants.iter().find(|(id, _)| id.hash == hash),
                (None, [_, _, ..]) => {
                    let hex = |(id, _): &(Id, _)| id.hash.to_string();
                    return Err(StoreError::Invalid(format!(
                        "uploads of different bytes raced for this chunk; give its hash, which is {}",
                        Vec::from_iter(variants.iter().map(hex)).join(" or ")
                    )));
                }
                (None, all) => all.first(),
            };
            Ok(found.map(|(id, sighting)| (*id, sighting.bytes as usize)))
        };
        let mut found = match self.ask_witnesses(&self.layout(), owner, vec![key], &[]).await {
            Ok(seen) => choose(&seen)?,
            // The holders alone may have no more than what a failed upload left.
            Err(_) if hash.is_none() => None,
            Err(_) => choose(
                &self.list_holders(Selection::of(group, Some(key))).await.unwrap_or_default(),
            )?,
        };
        if found.is_none() {
            let sources = self.inventory(owner, vec![group.number]).await?;
            let sources = &mut sources[&group.number].clone();
            let mut seen = self.list_all(Selection::of(group, Some(key)), sources).await?;
            if !seen.contested().is_empty() {
                seen = self.list_piece(&Piece::of_rank(owner, rank), sources).await?;
                self.drop_losers(owner, &mut seen).await?;
            }
            found = choose(&seen)?;
        }
        let Some((id, size_bytes)) = found else {
            return if self.is_deleted(owner) { Err(StoreError::Deleted(owner)) } else { Ok(None) };
        };
        Ok(Some(FoundChunk { owner, id, size_bytes }))
    }

    pub async fn read_found(&self, found: FoundChunk) -> Result<Option<Bytes>, StoreError> {
        let FoundChunk { owner, id, size_bytes } = found;
        Ok(self.read_sighted(Wanted { owner, ids: &[id], size_bytes }).await?.pop())
    }

    /// Records that a server has just listed. They may never have been acknowledged, so failing
    /// to find them is no loss, and the next listing will leave them out.
    pub(crate) async fn read_sighted(&self, wanted: Wanted<'_>) -> Result<Vec<Bytes>, StoreError> {
        let gone = || StoreError::Unavailable("a copy vanished while it was being read".into());
        self.search(wanted).await?.ok_or_else(gone)
    }
}
