//! Sealing: checking every rank against its declaration, and fixing the result in manifests.
//!
//! One server, the trace's steward, asks a holder of each group to check that group, through a few
//! others if the cluster is large. Only lists of hashes travel.
//! A seal exists only once all that it names is durable on two machines.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::stream::{self, FuturesUnordered, Stream, StreamExt, TryStreamExt};
use ripplecast_net::{Payload, Request};
use ripplecast_trace::{RankDeclaration, RankId, ServerId};
use serde::{Deserialize, Serialize};

use crate::inventory::{Sightings, Sources};
use crate::lapse::Thin;
use crate::layout::Layout;
use crate::manifest::{self, GroupSeal, Verdict};
use crate::read::{Wanted, ask_in_turn};
use crate::record::{GROUP_RANKS, Group, Id, Key, Record, batches};
use crate::spread::MAX_DIRECT;
use crate::store::BULK_TIMEOUT;
use crate::write::Fence;
use crate::{COPIES, Owner, RankManifest, Seal, Store, StoreError};

const GROUPS_AT_ONCE: usize = 128;
/// In a large cluster, the steward hands the groups out in this many shares.
const SHARES: usize = 32;
/// What a third copy that is on its way is given to arrive.
const IN_FLIGHT: Duration = Duration::from_millis(250);

/// The outcome of an attempt to seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sealing<T = Seal> {
    Sealed(T),
    /// Names a rank that is not whole yet, and why.
    Waiting(String),
}

#[derive(Serialize, Deserialize)]
struct SealTrace {
    owner: Owner,
    ranks: u32,
    cut: bool,
}

impl Request for SealTrace {
    const NAME: &'static str = "store.seal";
    type Reply = Result<Sealing, StoreError>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SealGroup {
    pub group: Group,
    pub ranks: u32,
    /// If given, ranks that are not whole are cut to the prefix that these servers have.
    pub cut: Option<Sources>,
    /// Whose manifest it is: the group's owner's, or a [prefix](crate::prefix)'s.
    pub listed_under: Owner,
    /// The group's manifest in an earlier prefix.
    pub earlier: Option<(Owner, Id)>,
}

impl Request for SealGroup {
    const NAME: &'static str = "store.seal.group";
    type Reply = Result<Sealing<GroupSeal>, StoreError>;
}

/// Asks a server to have these groups checked by their holders.
#[derive(Serialize, Deserialize)]
struct SealShare(Vec<SealGroup>);

#[derive(Default, Serialize, Deserialize)]
struct Checked {
    whole: BTreeMap<u32, GroupSeal>,
    /// Why one of the others is not.
    waiting: Option<String>,
}

impl Request for SealShare {
    const NAME: &'static str = "store.seal.share";
    const CANCELLABLE: bool = true;
    type Reply = Result<Checked, StoreError>;
}

/// What a steward remembers, so that thousands of clients that ask to seal cost little.
#[derive(Default)]
pub(crate) struct Progress {
    attempts: AtomicU64,
    state: tokio::sync::Mutex<State>,
}

#[derive(Default)]
struct State {
    whole: BTreeMap<u32, GroupSeal>,
    /// The number and outcome of the latest attempt.
    latest: Option<(u64, Result<Sealing, StoreError>)>,
}

pub(crate) fn members(group: Group, ranks: u32) -> impl Iterator<Item = RankId> + Clone {
    (group.number * GROUP_RANKS..ranks).take(GROUP_RANKS as usize).map(RankId)
}

impl Store {
    /// Seals a trace of `ranks` ranks if all are whole. With `cut`, it seals in any case, and
    /// each rank that is not whole keeps its chunks up to the first that is missing.
    pub async fn seal(&self, owner: Owner, ranks: u32, cut: bool) -> Result<Sealing, StoreError> {
        let stewards = self.layout().holders(Group { owner, number: 0 });
        let delay = Duration::from_millis(2000 + u64::from(ranks) / 16);
        self.ask_any(stewards, delay, &SealTrace { owner, ranks, cut }).await
    }

    /// Whether this is the one server that should watch for `owner` becoming whole.
    pub fn is_steward(&self, owner: Owner) -> bool {
        self.layout().holders(Group { owner, number: 0 }).first() == Some(&self.id())
    }

    /// Whether a steward has seen any of the first ranks end. It loads nothing.
    pub fn may_be_whole(&self, owner: Owner) -> bool {
        self.0.packs.tally(Group { owner, number: 0 }).has_declaration
    }

    async fn ask_any<T, R: Request<Reply = Result<T, StoreError>>>(
        &self,
        servers: Vec<ServerId>,
        delay: Duration,
        request: &R,
    ) -> Result<T, StoreError> {
        let mut outcome = Err(StoreError::Unavailable("no server takes data now".into()));
        let ask = |server| self.call(server, request, BULK_TIMEOUT);
        let take = |reply: Result<R::Reply, StoreError>| {
            outcome = reply.flatten();
            !outcome.as_ref().is_err_and(StoreError::is_transient)
        };
        ask_in_turn(servers, delay, ask, take).await;
        outcome
    }

    pub(crate) fn serve_seals(&self) {
        self.handle(|store, request: SealGroup| async move { store.seal_group(request).await });
        self.handle(|store, SealShare(requests)| async move {
            let (mut checked, mut checks) = (Checked::default(), store.check_each(requests));
            while let Some((number, found)) = checks.try_next().await? {
                match found {
                    Sealing::Sealed(group) => _ = checked.whole.insert(number, group),
                    Sealing::Waiting(reason) => checked.waiting = Some(reason),
                }
            }
            Ok(checked)
        });
        self.handle(|store, request: SealTrace| async move {
            let progress = store.0.seals.lock().entry(request.owner).or_default().clone();
            let begun_before = progress.attempts.load(SeqCst);
            let mut state = progress.state.lock().await;
            // An attempt that began after this request arrived has seen all that its sender did.
            match &state.latest {
                Some((_, Ok(Sealing::Sealed(seal)))) if seal.missing_ranks == 0 => {
                    return Ok(Sealing::Sealed(*seal));
                }
                Some((attempt, outcome)) if *attempt > begun_before && !request.cut => {
                    return outcome.clone();
                }
                _ => {}
            }
            let attempt = progress.attempts.fetch_add(1, SeqCst) + 1;
            let outcome = store.seal_trace(request, &mut state.whole).await;
            if matches!(outcome, Ok(Sealing::Sealed(_))) {
                state.whole.clear();
            }
            state.latest = Some((attempt, outcome.clone()));
            outcome
        });
    }

    async fn seal_trace(
        &self,
        SealTrace { owner, ranks, cut }: SealTrace,
        whole: &mut BTreeMap<u32, GroupSeal>,
    ) -> Result<Sealing, StoreError> {
        let check = |number, cut| SealGroup {
            group: Group { owner, number },
            ranks,
            cut,
            listed_under: owner,
            earlier: None,
        };
        let remaining = |done: &BTreeMap<u32, GroupSeal>| -> Vec<u32> {
            (0..ranks.div_ceil(GROUP_RANKS)).filter(|number| !done.contains_key(number)).collect()
        };

        // The first group goes alone: while parts are outstanding, it usually settles the matter.
        let mut first = remaining(whole);
        let rest = first.split_off(first.len().min(1));
        let mut waiting = None;
        for wave in [first, rest] {
            if waiting.is_none() {
                let requests = wave.into_iter().map(|number| check(number, None)).collect();
                waiting = self.check(requests, whole).await?;
            }
        }
        let mut groups = match waiting {
            Some(reason) if !cut => return Ok(Sealing::Waiting(reason)),
            _ => whole.clone(),
        };
        if waiting.is_some() {
            let sources = self.inventory(owner, remaining(whole)).await?;
            let requests = sources.into_iter().map(|(number, from)| check(number, Some(from)));
            if let Some(reason) = self.check(requests.collect(), &mut groups).await? {
                return Ok(Sealing::Waiting(reason));
            }
        }
        self.seal_groups((owner, owner), ranks, &groups).await.map(Sealing::Sealed)
    }

    /// Stores the root of all the groups' manifests.
    pub(crate) async fn seal_groups(
        &self,
        (owner, listed_under): (Owner, Owner),
        ranks: u32,
        groups: &BTreeMap<u32, GroupSeal>,
    ) -> Result<Seal, StoreError> {
        let manifests: Vec<_> = groups.values().map(|group| group.manifest).collect();
        let root = manifest::encode_root(&manifests, (owner != listed_under).then_some(owner));
        let root = self.put(listed_under, root).await?;
        let sum =
            |field: fn(&GroupSeal) -> u64| groups.values().map(field).fold(0, u64::saturating_add);
        Ok(Seal {
            root,
            ranks,
            missing_ranks: sum(|group| group.missing_ranks) as u32,
            chunks: sum(|group| group.chunks),
            events: sum(|group| group.events),
            bytes: sum(|group| group.bytes),
        })
    }

    /// Adds groups to `whole`, and if one is not whole gives the reason. The next check then begins
    /// with one that was not.
    pub(crate) async fn check(
        &self,
        mut requests: Vec<SealGroup>,
        whole: &mut BTreeMap<u32, GroupSeal>,
    ) -> Result<Option<String>, StoreError> {
        let layout = self.layout();
        if requests.len() <= MAX_DIRECT || layout.live().len() <= MAX_DIRECT {
            let mut checks = self.check_each(requests);
            while let Some((number, found)) = checks.try_next().await? {
                match found {
                    Sealing::Sealed(group) => whole.insert(number, group),
                    Sealing::Waiting(reason) => return Ok(Some(reason)),
                };
            }
            return Ok(None);
        }
        // Groups with the same holders go into the same share.
        requests.sort_by_cached_key(|request| layout.holders(request.group).into_iter().min());
        let ask = |share: &[SealGroup]| {
            let (holders, request) = (layout.holders(share[0].group), SealShare(share.to_vec()));
            async move { self.ask_any(holders, Duration::from_millis(1500), &request).await }
        };
        let mut checks: FuturesUnordered<_> =
            requests.chunks(requests.len().div_ceil(SHARES)).map(ask).collect();
        let mut waiting = None;
        while let Some(checked) = checks.try_next().await? {
            whole.extend(checked.whole);
            waiting = waiting.or(checked.waiting);
        }
        Ok(waiting)
    }

    fn check_each(
        &self,
        requests: Vec<SealGroup>,
    ) -> impl Stream<Item = Result<(u32, Sealing<GroupSeal>), StoreError>> {
        let checks = stream::iter(requests).map(move |request| async move {
            let holders = self.layout().holders(request.group);
            let found = self.ask_any(holders, Duration::from_secs(1), &request).await;
            found.map(|found| (request.group.number, found))
        });
        checks.buffer_unordered(GROUPS_AT_ONCE)
    }

    async fn seal_group(&self, request: SealGroup) -> Result<Sealing<GroupSeal>, StoreError> {
        self.load(request.group.owner).await;
        if request.listed_under != request.group.owner {
            return self.seal_prefix_group(request).await.map(Sealing::Sealed);
        }
        let SealGroup { group, ranks, cut, .. } = request;
        let Group { owner, number } = group;
        // While ranks are still uploading, one key's listing is enough to tell.
        let key = |rank| Some(Key::Declaration { rank });
        let is_undeclared = |&rank: &_| self.0.packs.entries(group, key(rank)).is_empty();
        if let Some(rank) = members(group, ranks).find(is_undeclared).filter(|_| cut.is_none())
            && let seen = self.list_holders(group, key(rank)).await?
            && seen.0.is_empty()
            && let Verdict::Short { reason, .. } = manifest::check_rank(rank, &[], &seen)
        {
            return Ok(Sealing::Waiting(reason));
        }
        let mut sightings = match &cut {
            Some(sources) => self.list_all(group, None, sources).await?,
            None => self.list_holders(group, None).await?,
        };
        let manifests = match self.manifests(group, ranks, &mut sightings, cut.is_some()).await? {
            Sealing::Sealed(manifests) => manifests,
            Sealing::Waiting(reason) => return Ok(Sealing::Waiting(reason)),
        };

        // What was seen may never have been acknowledged, and other bytes still could be. A trace
        // that is cut takes none any more.
        let layout = self.layout();
        let ids: Vec<_> = manifests.iter().flat_map(manifest::ids).collect();
        let is_settled = cut.is_some() || layout.term(group) == 0;
        let mut records =
            match self.choose(&layout, owner, if is_settled { &[] } else { &ids }).await {
                Err(error @ StoreError::Conflict { .. }) => {
                    return Ok(Sealing::Waiting(error.to_string()));
                }
                chosen => chosen?.0,
            };

        self.copy_scarce(&layout, owner, &ids, &sightings).await?;
        if cut.is_none() && !self.0.settings.single_copy {
            self.back_up(&layout, group, &ids, &sightings).await?;
        }

        let kept: BTreeSet<_> = ids.iter().map(|id| id.key).collect();
        let is_left = |id: &Id| id.key.conflict().is_some() && !kept.contains(&id.key);
        let leftovers: Vec<_> = sightings.0.into_keys().filter(is_left).collect();
        let bytes = manifest::encode_group(&manifests, &leftovers);
        let record = Record::new(Key::Manifest { group: number }, bytes);
        let sealed = GroupSeal::of(record.id.hash, &manifests);
        let has_votes = !records.is_empty();
        records.push(record);
        if has_votes {
            self.save_chosen(&layout, owner, records, None).await?;
        } else {
            let fence = if cut.is_some() { Fence::None } else { Fence::Terms(layout.epoch) };
            self.replicate_under(&layout, owner, records, fence, None).await?;
        }
        Ok(Sealing::Sealed(sealed))
    }

    /// A chunk may have been seen on one machine only: in flight, or since a disk was lost.
    pub(crate) async fn copy_scarce(
        &self,
        layout: &Layout,
        owner: Owner,
        ids: &[Id],
        sightings: &Sightings,
    ) -> Result<(), StoreError> {
        let mut scarce: Vec<(Id, usize)> = Vec::new();
        for (id, sighting) in ids.iter().filter_map(|id| Some((*id, sightings.0.get(id)?))) {
            if layout.machines(sighting.servers.iter().copied()) < self.quorum() {
                scarce.push((id, sighting.bytes as usize));
            }
        }
        for batch in batches(&scarce, |(_, bytes)| *bytes) {
            let ids: Vec<_> = batch.iter().map(|(id, _)| *id).collect();
            let size_bytes = batch.iter().map(|(_, bytes)| bytes).sum();
            let found = self.read_sighted(Wanted { owner, ids: &ids, size_bytes }).await?;
            let record = |(id, bytes)| Record { id, voteless: false, payload: Payload(bytes) };
            let records = ids.into_iter().zip(found).map(record).collect();
            self.replicate(owner, records, None).await?;
        }
        Ok(())
    }

    /// Holds each of a group's ranks against its declaration, and drops the losers from `sightings`.
    pub(crate) async fn manifests(
        &self,
        group: Group,
        ranks: u32,
        sightings: &mut Sightings,
        may_cut: bool,
    ) -> Result<Sealing<Vec<RankManifest>>, StoreError> {
        let (owner, members) = (group.owner, members(group, ranks));
        self.drop_losers(owner, sightings).await?;
        let declared =
            members.clone().flat_map(|rank| sightings.variants(Key::Declaration { rank }));
        let ids: Vec<_> = declared.map(|(id, _)| id).collect();
        let declarations = self.read_sighted(Wanted { owner, ids: &ids, size_bytes: 0 }).await?;
        let declarations: Vec<RankDeclaration> =
            declarations.iter().filter_map(|bytes| postcard::from_bytes(bytes).ok()).collect();

        let mut manifests = Vec::new();
        for rank in members {
            manifests.push(match manifest::check_rank(rank, &declarations, sightings) {
                Verdict::Whole(manifest) => manifest,
                Verdict::Short { prefix, .. } if may_cut => prefix,
                Verdict::Short { reason, .. } => return Ok(Sealing::Waiting(reason)),
            });
        }
        Ok(Sealing::Sealed(manifests))
    }

    /// A seal fixes `ids` as an acknowledgement would, so it too needs three copies or a note.
    async fn back_up(
        &self,
        layout: &Layout,
        group: Group,
        ids: &[Id],
        seen: &Sightings,
    ) -> Result<(), StoreError> {
        let holders = layout.holders(group);
        let thin = |seen: &Sightings| {
            let mut thin = BTreeSet::new();
            for id in ids {
                let keepers = seen.0.get(id).map_or(&[][..], |it| &it.servers);
                match layout.machines(keepers.iter().copied()) {
                    COPIES.. => {}
                    2 => thin.extend(keepers),
                    // Any of them may have just been given the second copy.
                    _ => thin.extend(&holders),
                }
            }
            thin
        };
        let at_first = Thin { servers: thin(seen), epoch: layout.epoch };
        if at_first.servers.is_empty() {
            return Ok(());
        }
        if holders.len() == COPIES && !self.are_known_thin(&at_first, group.owner) {
            tokio::time::sleep(IN_FLIGHT).await;
        }
        let (seen, epoch) = self.list_holders_with_epoch(group, None).await?;
        let thin = Thin { servers: thin(&seen), epoch };
        self.note_thin(thin, layout, group.owner, &[group.number].into()).await
    }
}
