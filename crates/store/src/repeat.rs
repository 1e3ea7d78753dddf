//! Taking an upload again on disks that have no free byte.
//!
//! In a later term a repeat saves a vote, since bytes that every holder has may still be what a failed
//! upload left. With no room, that vote takes [spare room](crate::spare). A *final* vote for each id
//! follows, after which a repeat needs none. So each id uses its share of that room only once.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use ripplecast_trace::ServerId;

use crate::disk::is_full;
use crate::inventory::{Selection, Sightings};
use crate::keep::Purpose;
use crate::layout::Layout;
use crate::record::{Group, Id, Key, Record};
use crate::vote::{FINAL, groups, vote};
use crate::warrant::TokenHash;
use crate::write::{Admission, Fence, short_of_holders};
use crate::{Owner, Store, StoreError};

pub(crate) fn lacks_room<T>(outcome: &Result<T, StoreError>) -> bool {
    matches!(outcome, Err(StoreError::Full { .. } | StoreError::NoSpace { .. }))
        || outcome.as_ref().is_err_and(|error| *error == short_of_holders())
}

impl Store {
    /// Chooses and saves an upload's records, also on full disks if they have them all.
    pub(crate) async fn take(
        &self,
        owner: Owner,
        records: Vec<Record>,
        admission: Admission,
    ) -> Result<BTreeSet<ServerId>, StoreError> {
        let saved = self.choose_and_save(owner, &records, Fence::Terms, &admission).await;
        match lacks_room(&saved) && !self.layout().has_unmarked_repeats {
            true => Box::pin(self.take_again(owner, records, admission)).await?.map_or(saved, Ok),
            false => saved,
        }
    }

    /// None if any record is new, or has too few copies even with those that may be away.
    async fn take_again(
        &self,
        owner: Owner,
        records: Vec<Record>,
        admission: Admission,
    ) -> Result<Option<BTreeSet<ServerId>>, StoreError> {
        let (layout, ids) = (self.layout(), Vec::from_iter(records.iter().map(|it| it.id)));
        let keys = ids.iter().map(|id| (id.group(), Some(id.key).into())).collect();
        let selection = Selection { owner, groups: keys };
        // First, since records move towards their holders.
        let (earlier, silent) = self.list_earlier_holders(&layout, &selection).await;
        let stored = self.list_holders(selection).await?;
        let having = |seen: &Sightings, id: &Id| {
            seen.0.get(id).map_or(Vec::new(), |it| Vec::from_iter(it.servers.iter().copied()))
        };
        let possible_copies = |id: &Id| {
            let away = silent.iter().filter(|it| it.0 == id.group()).map(|it| it.1);
            layout.machines([having(&stored, id), having(&earlier, id), away.collect()].concat())
        };
        if ids.iter().any(|id| possible_copies(id) < self.quorum()) {
            return Ok(None);
        } else if ids.iter().any(|id| layout.machines(having(&stored, id)) < self.quorum()) {
            return Err(short_of_holders());
        }
        let key = |group| (group, Some(Key::Vote { group, term: FINAL }).into());
        let keys = groups(ids).into_iter().map(key).collect();
        let finals = self.list_holders(Selection { owner, groups: keys }).await?.0;
        let final_vote = |record: &Record| vote(record.id.group(), FINAL, &[record.id]);
        let mut unproven = records.clone();
        unproven.retain(|record| !finals.contains_key(&final_vote(record).id));
        if !unproven.is_empty() {
            self.choose_and_save(owner, &unproven, Fence::Repeat, &admission).await?;
        }
        let (layout, finals) = (self.layout(), unproven.iter().map(final_vote));
        let records = records.into_iter().chain(finals).collect();
        self.save_chosen(&layout, owner, records, Fence::Repeat, Some(admission)).await.map(Some)
    }

    /// What those have that may once have been holders. Also each group's that cannot say.
    async fn list_earlier_holders(
        &self,
        layout: &Layout,
        Selection { owner, groups }: &Selection,
    ) -> (Sightings, Vec<(u32, ServerId)>) {
        let (owner, live, down) = (*owner, layout.live(), layout.down());
        let (mut shares, mut silent) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for part @ &(number, _) in groups {
            let group = Group { owner, number };
            let holders = layout.holders(group);
            for server in layout.witnesses(group).into_iter().filter(|it| !holders.contains(it)) {
                if down.contains(&server) {
                    silent.push((number, server));
                } else if live.contains(&server) {
                    shares.entry(server).or_default().push(part.clone());
                }
            }
        }
        let ask = |(server, groups): (ServerId, Vec<_>)| async move {
            let selection = Selection { owner, groups };
            (server, self.list(server, selection.clone()).await, selection.groups)
        };
        let mut seen = Sightings::default();
        for (server, listed, groups) in join_all(shares.into_iter().map(ask)).await {
            match listed {
                Ok((_, entries)) => seen.add(server, entries),
                Err(_) => silent.extend(groups.iter().map(|it| (it.0, server))),
            }
        }
        (seen, silent)
    }

    /// Keeps a repeat's records. If only its votes are new here, they may take spare room.
    pub(crate) async fn keep_repeat(
        &self,
        owner: Owner,
        records: Vec<Record>,
        token: Option<TokenHash>,
    ) -> Result<(), StoreError> {
        let kept = self.keep(owner, records.clone(), Purpose::Repeat, token).await;
        if !lacks_room(&kept) {
            return kept;
        }
        let store = self.clone();
        let write = move || {
            let (votes, others): (Vec<_>, Vec<_>) =
                records.into_iter().partition(|it| matches!(it.id.key, Key::Vote { .. }));
            match store.0.packs.lacking(owner, others.iter().map(Record::entry).collect())[..] {
                [] => store.0.packs.write_to_spare(owner, votes),
                _ => Err(std::io::ErrorKind::StorageFull.into()),
            }
        };
        match self.offload(write).await {
            Err(error) if is_full(&error) => kept,
            written => written.map_err(StoreError::from).and_then(|()| self.check_takes_data()),
        }
    }
}
