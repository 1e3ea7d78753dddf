//! A group's votes and imports, and which variant of a key they choose.
//!
//! An *import* lists what an [adopted](crate::adoption) server brought: chunks, declarations, votes, and
//! the imports of its earlier cluster. All else is the cluster's *own*. Own bytes win, by their latest
//! vote. Without any, the key goes to the first adopted cluster that had it, and is decided as it was there.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::record::{Id, Key, Record};
use crate::vote::IMPORT;
use crate::{StoreError, manifest};

/// When an adopted server came, and from which cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Arrival {
    pub epoch: u64,
    pub from: u128,
}

#[derive(Clone, Serialize, Deserialize)]
struct Import {
    arrival: Arrival,
    ids: BTreeSet<Id>,
}

pub(crate) fn import(group: u32, arrival: Arrival, ids: &[Id]) -> Record {
    let import = Import { arrival, ids: ids.iter().copied().collect() };
    Record::new(Key::Vote { group, term: IMPORT }, manifest::encode(&[import]))
}

pub(crate) fn is_import(id: Id) -> bool {
    term(id) == Some(IMPORT)
}

/// None for what is neither a vote nor an import.
pub(crate) fn term(id: Id) -> Option<u64> {
    if let Key::Vote { term, .. } = id.key { Some(term) } else { None }
}

#[derive(Default)]
pub(crate) struct Ballots {
    /// The votes for each variant.
    votes: BTreeMap<Id, Vec<Id>>,
    imports: Vec<(Id, Import)>,
}

impl Ballots {
    /// Takes in a vote or an import. Votes count only for the variants that are `wanted`.
    pub fn add(
        &mut self,
        id: Id,
        bytes: &[u8],
        wanted: impl Fn(&Id) -> bool,
    ) -> Result<(), StoreError> {
        if is_import(id) {
            self.imports.extend(manifest::decode(bytes)?.into_iter().map(|import| (id, import)));
            return Ok(());
        }
        for variant in manifest::decode(bytes)?.into_iter().filter(wanted) {
            self.votes.entry(variant).or_default().push(id);
        }
        Ok(())
    }

    pub fn votes_for(&self, id: Id) -> impl Iterator<Item = Id> {
        self.votes.get(&id).into_iter().flatten().copied()
    }

    /// As this cluster sees them.
    pub fn view(&self) -> View<'_> {
        View::new(self, None)
    }
}

/// The ballots as one cluster has, or had them.
pub(crate) struct View<'a> {
    ballots: &'a Ballots,
    /// For an adopted cluster, all that it has brought.
    within: Option<Vec<&'a Import>>,
    /// Those that it made itself.
    imports: Vec<&'a Import>,
}

fn lists(imports: &[&Import], id: Id) -> bool {
    imports.iter().any(|import| import.ids.contains(&id))
}

impl<'a> View<'a> {
    fn new(ballots: &'a Ballots, within: Option<Vec<&'a Import>>) -> Self {
        /// An import names others by their hashes, so there is no cycle.
        fn is_own(id: Id, all: &[&(Id, Import)]) -> bool {
            !all.iter().any(|(other, import)| import.ids.contains(&id) && is_own(*other, all))
        }
        let mut view = Self { ballots, within, imports: Vec::new() };
        let all = Vec::from_iter(ballots.imports.iter().filter(|it| view.has(it.0)));
        view.imports.extend(all.iter().filter(|it| is_own(it.0, &all)).map(|it| &it.1));
        view
    }

    fn has(&self, id: Id) -> bool {
        self.within.as_ref().is_none_or(|imports| lists(imports, id))
    }

    pub fn has_arrival(&self, arrival: Arrival) -> bool {
        self.imports.iter().any(|import| import.arrival == arrival)
    }

    pub fn is_own(&self, id: Id) -> bool {
        self.has(id) && !lists(&self.imports, id)
    }

    /// The term in which the cluster last chose these bytes. None if it has only adopted them.
    pub fn own_term(&self, id: Id) -> Option<u64> {
        let votes = self.ballots.votes_for(id).filter(|&vote| self.is_own(vote));
        votes.filter_map(term).max().or(self.is_own(id).then_some(0))
    }

    /// Of one key's variants. There are several only if earlier releases took them.
    pub fn winners(&self, mut variants: Vec<Id>) -> Vec<Id> {
        let latest = variants.iter().filter_map(|&id| self.own_term(id)).max();
        let bringers = self.imports.iter().filter(|it| variants.iter().any(|v| it.ids.contains(v)));
        let (None, Some(first)) = (latest, bringers.map(|it| it.arrival).min()) else {
            variants.retain(|&id| self.own_term(id) == latest);
            return variants;
        };
        let imports = self.imports.iter().copied().filter(|it| it.arrival.from == first.from);
        let there = Self::new(self.ballots, Some(imports.collect()));
        variants.retain(|&id| there.has(id));
        there.winners(variants)
    }
}
