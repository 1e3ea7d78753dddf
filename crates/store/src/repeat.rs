//! Taking an upload again on disks that have no free byte.
//!
//! In a later term a repeat saves a vote, since bytes that every holder has may still be what a failed
//! upload left. With no room, that vote takes [spare room](crate::spare). A *final* vote for each id
//! follows, after which a repeat needs none. So each id uses its share of that room only once.

use std::collections::BTreeSet;

use ripplecast_trace::ServerId;

use crate::disk::is_full;
use crate::inventory::Selection;
use crate::keep::Purpose;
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
        let stored = self.list_holders(Selection { owner, groups: keys }).await?.0;
        let copies =
            |id| stored.get(id).map_or(0, |it| layout.machines(it.servers.iter().copied()));
        let away = |id: &Id| {
            let witnesses = layout.witnesses(Group { owner, number: id.group() });
            layout.machines(layout.down().into_iter().filter(|it| witnesses.contains(it)))
        };
        if ids.iter().any(|id| copies(id) + away(id) < self.quorum()) {
            return Ok(None);
        } else if ids.iter().any(|id| copies(id) < self.quorum()) {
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
