//! Which bytes a key has. It is Paxos, with one value for each key and a ballot for each *term*.
//!
//! A group's term changes with any server that may have held it. Within a term, most holders must
//! grant a *claim* on a key before bytes are written under it, so only one variant is. Claims are
//! kept in memory, since a restart begins a new term. In term 0 nothing more is needed.
//!
//! In a later term an upload first asks the group's witnesses what they have, and writes a *vote*
//! beside its records: their ids, under the term's number. So once bytes are acknowledged, no others
//! are written for their key, and any that a failed upload left earlier have a lower vote.
//!
//! Two terms are special. A vote of [`FINAL`] lists ids that are known to be chosen, and one of
//! [`IMPORT`] lists what came from [another history](crate::ballots).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use ripplecast_trace::ServerId;
use tokio::time::{sleep, timeout};

use crate::ballots::{Ballots, is_import};
use crate::claims::Grants;
use crate::inventory::{Sightings, changing};
use crate::layout::Layout;
use crate::read::Wanted;
use crate::record::{Group, Id, Key, Record, mix};
use crate::{Owner, Store, StoreError, Warrant, manifest};

/// How long a holder waits to hear of the membership that an upload was sent under.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(2);
/// Uploads that race may each be granted a part, and then all step back for a moment.
const CLAIM_ATTEMPTS: u64 = 4;
const VOTES_AT_ONCE: usize = 16;
pub(crate) const IMPORT: u64 = 0;
/// The term of what a backup held. It is below that of any later upload.
pub(crate) const RESTORED: u64 = 1;
pub(crate) const FINAL: u64 = u64::MAX;

pub(crate) fn groups(ids: impl IntoIterator<Item = Id>) -> BTreeSet<u32> {
    ids.into_iter().map(Id::group).collect()
}

pub(crate) fn vote(group: u32, term: u64, ids: &[Id]) -> Record {
    Record::new(Key::Vote { group, term }, manifest::encode(ids))
}

impl Store {
    /// Makes sure that no other bytes are, or can in this term be, acknowledged for these ids' keys.
    /// Gives the votes, which must be saved under the same layout before the ids count as chosen.
    pub(crate) async fn choose(
        &self,
        layout: &Layout,
        owner: Owner,
        ids: &[Id],
        warrant: Option<Warrant>,
    ) -> Result<(Vec<Record>, Grants), StoreError> {
        let terms = groups(ids.iter().copied()).into_iter();
        let terms = terms.map(|number| (number, layout.term(Group { owner, number })));
        let terms: BTreeMap<_, _> = terms.filter(|(_, term)| *term > 0).collect();
        let moved = ids.iter().filter(|id| terms.contains_key(&id.group()));
        let seen = self
            .ask_witnesses(layout, owner, moved.clone().map(|id| id.key).collect(), ids)
            .await?;
        let (mut votes, mut wanted) = (BTreeMap::<u32, Vec<Id>>::new(), ids.to_vec());
        for &id in moved {
            match seen.variants(id.key).len() {
                1.. if !seen.0.contains_key(&id) => return Err(conflict(id)),
                // Earlier releases may have acknowledged each of them. This one has then none.
                2.. if !owner.is_tagged() => wanted.retain(|other| *other != id),
                _ => votes.entry(id.group()).or_default().push(id),
            }
        }
        let mut attempt = 0;
        let grants = loop {
            attempt += 1;
            match self.claim(layout, owner, &wanted, warrant).await {
                Err(StoreError::Conflict { .. }) if attempt < CLAIM_ATTEMPTS => {}
                outcome => break outcome?,
            }
            let random = mix(self.id().0 ^ wanted[0].fingerprint() as u64 ^ attempt);
            sleep(Duration::from_millis(random % (20 << attempt))).await;
        };
        let votes = votes.into_iter().map(|(group, ids)| vote(group, terms[&group], &ids));
        Ok((votes.collect(), grants))
    }

    /// Waits for the membership at `epoch`, and fails if a term of these groups has ended since.
    pub(crate) async fn check_terms(
        &self,
        owner: Owner,
        numbers: &BTreeSet<u32>,
        epoch: u64,
    ) -> Result<(), StoreError> {
        timeout(EPOCH_TIMEOUT, self.reach(epoch)).await.map_err(|_| changing())?;
        let layout = self.layout();
        let lasts = |&number: &u32| layout.term(Group { owner, number }) <= epoch;
        (layout.epoch == epoch || numbers.iter().all(lasts)).then_some(()).ok_or_else(changing)
    }

    /// Leaves of each key's variants the one that its [`Ballots`] choose. `seen` must have those.
    ///
    /// Gives the declarations that the cluster has only adopted.
    pub(crate) async fn drop_losers(
        &self,
        owner: Owner,
        seen: &mut Sightings,
    ) -> Result<BTreeSet<Id>, StoreError> {
        let with_imports = groups(seen.0.keys().copied().filter(|&id| is_import(id)));
        let mut adopted = BTreeSet::from_iter(seen.0.keys().copied().filter(|id| {
            matches!(id.key, Key::Declaration { .. }) && with_imports.contains(&id.group())
        }));
        let contested = seen.contested();
        let wanted = BTreeSet::from_iter(contested.iter().chain(&adopted).copied());
        for (number, ballots) in self.read_ballots(owner, seen, &wanted).await? {
            let view = ballots.view();
            let keys = contested.chunk_by(|one, other| one.key == other.key);
            for variants in keys.filter(|variants| variants[0].group() == number) {
                let winners = view.winners(variants.to_vec());
                for loser in variants.iter().filter(|id| !winners.contains(id)) {
                    seen.0.remove(loser);
                }
            }
            adopted.retain(|&id| id.group() != number || view.own_term(id).is_none());
        }
        Ok(adopted)
    }

    /// Those of each group that has any of the `wanted` variants.
    async fn read_ballots(
        &self,
        owner: Owner,
        seen: &Sightings,
        wanted: &BTreeSet<Id>,
    ) -> Result<BTreeMap<u32, Ballots>, StoreError> {
        let numbers = groups(wanted.iter().copied());
        let votes = seen.0.iter().filter_map(|(&id, sighting)| match id.key {
            Key::Vote { group, .. } if numbers.contains(&group) => Some((id, sighting.bytes)),
            _ => None,
        });
        let read = |(id, bytes): (Id, u32)| async move {
            let found =
                self.search(Wanted { owner, ids: &[id], size_bytes: bytes as usize }).await?;
            // One that is garbled wherever it is was never acknowledged.
            Ok::<_, StoreError>((id, found.unwrap_or_default()))
        };
        let reads: Vec<_> = votes.map(read).collect();
        let mut reads = stream::iter(reads).buffer_unordered(VOTES_AT_ONCE);
        let mut all = BTreeMap::<u32, Ballots>::new();
        while let Some((id, found)) = reads.try_next().await? {
            for bytes in found {
                all.entry(id.group()).or_default().add(id, &bytes, |it| wanted.contains(it))?;
            }
        }
        Ok(all)
    }

    /// Each holder's part of `ids`, by their positions.
    pub(crate) fn shares(
        &self,
        layout: &Layout,
        owner: Owner,
        ids: impl Iterator<Item = Id>,
    ) -> Result<BTreeMap<ServerId, Vec<usize>>, StoreError> {
        let (quorum, mut holders) = (self.quorum(), BTreeMap::new());
        let mut shares = BTreeMap::<ServerId, Vec<usize>>::new();
        for (position, number) in ids.map(Id::group).enumerate() {
            let holders =
                holders.entry(number).or_insert_with(|| layout.holders(Group { owner, number }));
            if holders.len() < quorum {
                return Err(StoreError::Unavailable(format!(
                    "saving data needs servers on {quorum} machines, and {} can be reached",
                    holders.len()
                )));
            }
            holders.iter().for_each(|holder| shares.entry(*holder).or_default().push(position));
        }
        Ok(shares)
    }
}

pub(crate) fn conflict(id: Id) -> StoreError {
    id.key.conflict().expect("only chunks and declarations are chosen")
}
