//! Finding out which bytes some keys have, from the few servers that may ever have held them.
//!
//! It hears from enough of them by the rule of an inventory, or from one
//! [authority](crate::authority) that knows of no dispute. Otherwise it says "unavailable".

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ripplecast_net::Request;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use crate::inventory::{Attendance, Sightings, Trust, changing};
use crate::layout::Layout;
use crate::record::{Entry, Group, Id, Key};
use crate::store::ASK_TIMEOUT;
use crate::{Owner, Store, StoreError};

/// How long a former holder is waited for at first, since the others are usually enough.
const SHORT_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
struct Look {
    owner: Owner,
    epoch: u64,
    keys: Vec<Key>,
    /// Also list the votes of their groups.
    with_votes: bool,
}

impl Request for Look {
    const NAME: &'static str = "store.look";
    type Reply = Result<Testimony, StoreError>;
}

#[derive(Serialize, Deserialize)]
struct Testimony {
    trust: Trust,
    /// Each with whether it is sound.
    entries: Vec<(Entry, bool)>,
    granted: Vec<Id>,
    /// Then it is no authority.
    has_forgotten: bool,
}

impl Store {
    pub(crate) fn serve_looks(&self) {
        self.handle(|store, Look { owner, epoch, keys, with_votes }| async move {
            // First, so that any write which it confirms later is of this term or a later one.
            let numbers = keys.iter().filter_map(|key| key.group()).collect();
            store.check_terms(owner, &numbers, epoch).await?;
            store.load(owner).await;
            let log = store.0.packs.log(owner);
            let has_forgotten = log.as_ref().is_some_and(|log| log.has_forgotten());
            let trust = store.trust(owner);
            // Before the records, since a grant is forgotten once its record is stored.
            let granted = store.granted(owner, &keys);
            let voting = Vec::from_iter(numbers.iter().copied().filter(|_| with_votes));
            let list = move |Store(store): &Store| {
                let group = |number| Group { owner, number };
                let own = |key: Key| Some(store.packs.list(group(key.group()?), &Some(key).into()));
                let votes = voting.into_iter().map(|number| store.packs.list_votes(group(number)));
                keys.into_iter().filter_map(own).chain(votes).flatten().collect()
            };
            let entries = store.consult(owner, list).await;
            // In a later term, records may have moved on.
            store.check_terms(owner, &numbers, epoch).await?;
            Ok(Testimony { trust, entries, granted, has_forgotten })
        });
    }

    /// The variants of these keys that may have been acknowledged, but perhaps for those `meant`.
    ///
    /// A declaration that was only adopted gives way to another that is meant, since it is another job's.
    pub(crate) async fn ask_witnesses(
        &self,
        layout: &Layout,
        owner: Owner,
        keys: Vec<Key>,
        meant: &[Id],
    ) -> Result<Sightings, StoreError> {
        let mut groups = BTreeMap::<u32, BTreeSet<Key>>::new();
        for key in keys {
            groups.entry(key.group().ok_or_else(changing)?).or_default().insert(key);
        }
        let meant = BTreeSet::from_iter(meant.iter().copied());
        let may_give_way = |id: &Id| {
            matches!(id.key, Key::Declaration { .. })
                && meant.range(Id::variants(id.key)).any(|other| other != id)
        };
        let seen = self.look(layout, owner, &groups, Some(&meant)).await;
        let mut seen = match seen {
            Ok(seen) if seen.contested().is_empty() && !seen.0.keys().any(may_give_way) => {
                return Ok(seen);
            }
            _ => self.look(layout, owner, &groups, None).await?,
        };
        let adopted = self.drop_losers(owner, &mut seen).await?;
        seen.0.retain(|id, _| !(adopted.contains(id) && may_give_way(id)));
        Ok(seen)
    }

    /// The votes and imports of a record's group.
    pub(crate) async fn votes_beside(&self, owner: Owner, id: Id) -> Result<Sightings, StoreError> {
        let groups = [(id.group(), [id.key].into())].into();
        let mut seen = self.look(&self.layout(), owner, &groups, None).await?;
        seen.0.retain(|id, _| matches!(id.key, Key::Vote { .. }));
        Ok(seen)
    }

    /// Without `meant`, it is thorough: it waits longer, lists the votes, and counts on no authority.
    async fn look(
        &self,
        layout: &Layout,
        owner: Owner,
        groups: &BTreeMap<u32, BTreeSet<Key>>,
        meant: Option<&BTreeSet<Id>>,
    ) -> Result<Sightings, StoreError> {
        let with_votes = meant.is_none();
        // Holders come last: records move towards them, so none can slip by unseen.
        let mut stages = [(); 2].map(|()| BTreeMap::<ServerId, Vec<u32>>::new());
        let mut attendances = BTreeMap::new();
        for &number in groups.keys() {
            let group = Group { owner, number };
            let (holders, witnesses) = (layout.holders(group), layout.witnesses(group));
            for &server in witnesses.iter().filter(|server| layout.is_live(**server)) {
                let stage = &mut stages[usize::from(holders.contains(&server))];
                stage.entry(server).or_default().push(number);
            }
            attendances.insert(number, Attendance::expecting(layout, owner, witnesses));
        }
        let check = |all: &BTreeMap<u32, Attendance>| {
            all.values().try_for_each(|attendance| self.check_attendance(layout, attendance))
        };
        let (mut seen, mut is_changing) = (Sightings::default(), false);
        for (stage, is_last) in stages.into_iter().zip([false, true]) {
            let time_limit = if is_last || with_votes { ASK_TIMEOUT } else { SHORT_TIMEOUT };
            let ask = |(server, numbers): (ServerId, Vec<u32>)| async move {
                let keys = numbers.iter().flat_map(|number| &groups[number]).copied().collect();
                let request = Look { owner, epoch: layout.epoch, keys, with_votes };
                (server, numbers, self.call(server, &request, time_limit).await)
            };
            let mut replies: FuturesUnordered<_> = stage.into_iter().map(ask).collect();
            while let Some((server, numbers, reply)) = replies.next().await {
                is_changing |= matches!(reply, Ok(Err(_)));
                let Ok(Ok(Testimony { trust, entries, granted, has_forgotten })) = reply else {
                    continue;
                };
                seen.add(server, entries);
                let is_known =
                    |id: &Id| seen.0.contains_key(id) || meant.is_some_and(|it| it.contains(id));
                let unclear = crate::vote::groups(granted.into_iter().filter(|id| !is_known(id)));
                for number in numbers {
                    attendances.entry(number).and_modify(|it| it.hear(server, trust));
                    if !with_votes
                        && !has_forgotten
                        && !unclear.contains(&number)
                        && layout.authorities(Group { owner, number }).contains(&server)
                    {
                        attendances.remove(&number);
                    }
                }
                if is_last && check(&attendances).is_ok() {
                    return Ok(seen);
                }
            }
        }
        check(&attendances)
            .map(|()| seen)
            .map_err(|error| if is_changing { changing() } else { error })
    }
}
