//! All runs, with the indexes that keep each look-up and change quick however many there are.
//!
//! Runs lie in pages, by id. A page whose runs have all ended is compressed, apart from each run's
//! [`RunHead`]. A copy of the table shares all that neither has changed since.

use std::ops::RangeBounds;
use std::sync::Arc;

use bytes::Bytes;
use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};
use ripplecast_common::{RunId, RunState, TraceId};
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Run;
use super::packing::{pack, unpack};
use crate::records;

const PAGE_RUNS: usize = 32;
/// A larger page would take too long to unpack for one run.
const MOST_PACKED_BYTES: u64 = 256 << 10;
const ALL: [RunId; 2] = [RunId(0), RunId(u64::MAX)];

/// What can be known of a run without unpacking it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunHead {
    pub id: RunId,
    pub trace: TraceId,
    pub state: RunState,
    pub submitted_unix_ms: u64,
    /// The first bytes of its result, which tell what release wrote that.
    pub result_start: [u8; 3],
    /// Of its submission and its result.
    value_bytes: u32,
    /// Short hashes, which others may share. Zero stands for no key.
    identity: u32,
    key: u32,
}

fn short(hash: [u8; 16]) -> u32 {
    (u128::from_le_bytes(hash) as u32).max(1)
}

fn identity_hash(identity: &str) -> u32 {
    short(ChunkHash::of(identity.as_bytes()).0)
}

impl RunHead {
    fn of(run: &Run) -> Self {
        Self {
            id: run.id,
            trace: run.trace,
            state: run.state,
            submitted_unix_ms: run.submitted_unix_ms,
            result_start: std::array::from_fn(|at| run.result.get(at).copied().unwrap_or(0)),
            value_bytes: (run.submission.size_bytes() + run.result.len()) as u32,
            identity: identity_hash(&run.submission.identity),
            key: run.submission.key_hash(&run.owner).map_or(0, short),
        }
    }

    /// With its indexes. All servers must agree on it, so it does not ask the compressor.
    fn memory_bytes(&self) -> u64 {
        let (all_bytes, usual_bytes) = (u64::from(self.value_bytes), self.value_bytes.min(1024));
        192 + all_bytes - u64::from(usual_bytes) * 3 / 4
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Body {
    Loose(Vec<Arc<Run>>),
    /// A list of the runs' encodings.
    Packed(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Page {
    heads: Box<[RunHead]>,
    body: Body,
}

impl Page {
    fn new(entries: Vec<(RunHead, Arc<Run>)>, is_last: bool) -> Self {
        let (heads, runs): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        let value_bytes: u64 = heads.iter().map(|head| u64::from(head.value_bytes)).sum();
        let may_change = is_last || heads.iter().any(|head| !head.state.is_final());
        let body = if may_change || value_bytes > MOST_PACKED_BYTES {
            Body::Loose(runs)
        } else {
            let encoded = Vec::from_iter(runs.iter().map(|run| Bytes::from(records::encode(run))));
            Body::Packed(pack(&records::encode(&encoded)))
        };
        Self { heads: heads.into(), body }
    }

    fn runs(&self, wanted: impl Fn(&RunHead) -> bool) -> Vec<Arc<Run>> {
        const WHOLE: &str = "a page unpacks as it was packed";
        let places = Vec::from_iter((0..self.heads.len()).filter(|&at| wanted(&self.heads[at])));
        match &self.body {
            Body::Packed(_) if places.is_empty() => Vec::new(),
            Body::Loose(runs) => places.into_iter().map(|at| runs[at].clone()).collect(),
            Body::Packed(packed) => {
                let bytes = unpack(packed).expect(WHOLE);
                let encoded: Vec<&[u8]> = postcard::from_bytes(&bytes).expect(WHOLE);
                places.into_iter().map(|at| records::decode(encoded[at]).expect(WHOLE)).collect()
            }
        }
    }

    fn entries(&self) -> Vec<(RunHead, Arc<Run>)> {
        self.heads.iter().copied().zip(self.runs(|_| true)).collect()
    }
}

#[derive(Clone, Debug, Default)]
pub struct Runs {
    /// Each under the id of its first run. None is empty.
    pages: OrdMap<RunId, Arc<Page>>,
    by_trace_and_identity: OrdSet<(TraceId, u32, RunId)>,
    by_key: OrdSet<(u32, RunId)>,
    counts: Counts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub all: u64,
    pub published: u64,
    pub failed: u64,
    pub(super) value_bytes: u64,
    pub(super) memory_bytes: u64,
}

impl Runs {
    pub fn counts(&self) -> Counts {
        self.counts
    }

    pub fn len(&self) -> usize {
        self.counts.all as usize
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    fn page(&self, id: RunId) -> Option<&Page> {
        Some(self.pages.get_prev(&id)?.1)
    }

    pub fn head(&self, id: RunId) -> Option<&RunHead> {
        self.page(id)?.heads.iter().find(|head| head.id == id)
    }

    pub fn is_published(&self, id: RunId) -> bool {
        self.head(id).is_some_and(|head| head.state == RunState::Published)
    }

    pub fn get(&self, id: &RunId) -> Option<Arc<Run>> {
        self.page(*id)?.runs(|head| head.id == *id).pop()
    }

    /// Oldest first.
    pub fn heads(&self) -> impl DoubleEndedIterator<Item = &RunHead> {
        self.heads_in(..)
    }

    pub fn heads_before(&self, end: RunId) -> impl DoubleEndedIterator<Item = &RunHead> {
        self.heads_in(..end).filter(move |head| head.id < end)
    }

    fn heads_in(
        &self,
        pages: impl RangeBounds<RunId>,
    ) -> impl DoubleEndedIterator<Item = &RunHead> {
        self.pages.range(pages).flat_map(|(_, page)| page.heads.iter())
    }

    /// Those that exist of these, which must be ascending.
    pub fn get_all(&self, mut ids: &[RunId]) -> Vec<Arc<Run>> {
        let mut runs = Vec::new();
        while let Some(&first) = ids.first() {
            let page = self.page(first);
            let last = page.and_then(|page| page.heads.last()).map_or(first, |it| it.id.max(first));
            let own;
            (own, ids) = ids.split_at(ids.partition_point(|&id| id <= last));
            runs.extend(page.into_iter().flat_map(|page| page.runs(|it| own.contains(&it.id))));
        }
        runs
    }

    /// Oldest first. It unpacks them all.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = Arc<Run>> {
        self.pages.values().flat_map(|page| page.runs(|_| true))
    }

    /// Oldest first.
    pub fn of_trace(&self, trace: TraceId) -> Vec<RunId> {
        let all = self.by_trace_and_identity.range((trace, 0, ALL[0])..=(trace, u32::MAX, ALL[1]));
        let mut ids = Vec::from_iter(all.map(|&(.., id)| id));
        ids.sort_unstable();
        ids
    }

    /// The runs of a trace that may stand in for each other, oldest first.
    pub fn with_identity(&self, trace: TraceId, identity: &str) -> impl Iterator<Item = Arc<Run>> {
        let [first, last] = ALL.map(|id| (trace, identity_hash(identity), id));
        let alike = self.by_trace_and_identity.range(first..=last).filter_map(|it| self.get(&it.2));
        alike.filter(move |run| run.submission.identity == identity)
    }

    pub(super) fn with_key(&self, hash: [u8; 16]) -> Option<Arc<Run>> {
        let [first, last] = ALL.map(|id| (short(hash), id));
        let mut alike = self.by_key.range(first..=last).filter_map(|it| self.get(&it.1));
        alike.find(|run| run.submission.key_hash(&run.owner) == Some(hash))
    }

    pub(super) fn removed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = RunId> {
        let changed = earlier.pages.diff(&self.pages).filter_map(|change| match change {
            DiffItem::Add(..) => None,
            DiffItem::Update { old: (_, page), .. } | DiffItem::Remove(_, page) => Some(page),
        });
        changed
            .flat_map(|page| page.heads.iter().map(|it| it.id))
            .filter(|&id| self.head(id).is_none())
    }

    fn count(&mut self, head: &RunHead, sign: i64) {
        let Counts { all, published, failed, value_bytes, memory_bytes } = &mut self.counts;
        for (sum, amount) in [
            (all, 1),
            (published, (head.state == RunState::Published).into()),
            (failed, (head.state == RunState::Failed).into()),
            (value_bytes, head.value_bytes.into()),
            (memory_bytes, head.memory_bytes()),
        ] {
            *sum = sum.strict_add_signed(sign * amount as i64);
        }
    }

    fn index(&mut self, head: &RunHead) {
        self.count(head, 1);
        self.by_trace_and_identity.insert((head.trace, head.identity, head.id));
        self.by_key.extend((head.key != 0).then_some((head.key, head.id)));
    }

    fn take_page(&mut self, id: RunId) -> Vec<(RunHead, Arc<Run>)> {
        let first = self.pages.get_prev(&id).map(|(first, _)| *first);
        first.and_then(|it| self.pages.remove(&it)).map(|page| page.entries()).unwrap_or_default()
    }

    fn put_page(&mut self, entries: Vec<(RunHead, Arc<Run>)>) {
        let Some(first) = entries.first().map(|(head, _)| head.id) else { return };
        let is_last = self.pages.get_next(&first).is_none();
        self.pages.insert(first, Page::new(entries, is_last).into());
    }

    /// Adds a run with a higher id than all others.
    pub(super) fn push(&mut self, run: Run) {
        let entry = (RunHead::of(&run), Arc::new(run));
        self.index(&entry.0);
        let mut last = self.take_page(ALL[1]);
        assert!(last.iter().all(|(head, _)| head.id < entry.0.id), "runs are added in order");
        if last.len() < PAGE_RUNS {
            last.push(entry);
        } else {
            self.put_page(vec![entry]);
        }
        self.put_page(last);
    }

    /// Changes a run that exists, in anything but its id, trace, identity and key.
    pub(super) fn change(&mut self, id: RunId, change: impl FnOnce(&mut Run)) {
        let mut entries = self.take_page(id);
        let (head, run) = entries.iter_mut().find(|it| it.0.id == id).expect("the run exists");
        change(Arc::make_mut(run));
        let old = std::mem::replace(head, RunHead::of(run));
        assert_eq!(
            (id, old.trace, old.identity, old.key),
            (head.id, head.trace, head.identity, head.key)
        );
        self.count(&old, -1);
        self.count(head, 1);
        self.put_page(entries);
    }

    /// Removes those that exist of these, which must be ascending, and gives the hashes of their keys.
    pub(super) fn remove(&mut self, ids: &[RunId]) -> Vec<[u8; 16]> {
        let mut keys = Vec::new();
        for &id in ids {
            if self.head(id).is_none() {
                continue;
            }
            let mut kept = self.take_page(id);
            for (head, run) in kept.extract_if(.., |it| ids.binary_search(&it.0.id).is_ok()) {
                self.count(&head, -1);
                self.by_trace_and_identity.remove(&(head.trace, head.identity, head.id));
                self.by_key.remove(&(head.key, head.id));
                keys.extend(run.submission.key_hash(&run.owner));
            }
            // Short pages would compress badly.
            if self.page(id).is_some_and(|before| before.heads.len() + kept.len() <= PAGE_RUNS) {
                kept.splice(..0, self.take_page(id));
            }
            self.put_page(kept);
        }
        keys
    }
}

impl FromIterator<Run> for Runs {
    fn from_iter<T: IntoIterator<Item = Run>>(ascending: T) -> Self {
        let mut runs = Self::default();
        ascending.into_iter().for_each(|run| runs.push(run));
        runs
    }
}

impl PartialEq for Runs {
    fn eq(&self, other: &Self) -> bool {
        self.values().eq(other.values())
    }
}

impl Eq for Runs {}

impl Serialize for Runs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.pages.values())
    }
}

impl<'de> Deserialize<'de> for Runs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut runs = Self::default();
        for page in Vec::<Arc<Page>>::deserialize(deserializer)? {
            let first =
                page.heads.first().ok_or_else(|| serde::de::Error::custom("an empty page"))?;
            page.heads.iter().for_each(|head| runs.index(head));
            runs.pages.insert(first.id, page);
        }
        Ok(runs)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ripplecast_net::memory::Dice;

    use super::*;
    use crate::Submission;

    fn draw(dice: &Dice, id: RunId) -> Run {
        let (identity, key) =
            (dice.below(5).to_string(), (dice.below(2) == 0).then(|| id.to_string()));
        Run {
            id,
            trace: TraceId(dice.below(9)),
            owner: "ana".into(),
            submission: Submission { identity, key, ..Submission::default() },
            submitted_unix_ms: id.0,
            state: if dice.below(40) == 0 { RunState::Queued } else { RunState::Failed },
            attempt: 0,
            result: Bytes::new(),
            error: None,
            generation: 0,
        }
    }

    #[test]
    fn every_index_agrees_with_a_plain_map() {
        let (dice, mut runs, mut plain) =
            (Dice::new(1), Runs::default(), BTreeMap::<_, Run>::new());
        for turn in 1..3000 {
            let (earlier, id) = (runs.clone(), RunId(dice.below(turn)));
            let mut gone = Vec::new();
            match dice.below(20) {
                0 => {
                    gone.extend(plain.range(id..).map(|it| *it.0).take(dice.below(40) as usize));
                    gone.retain(|_| dice.below(2) == 0);
                    let keys =
                        gone.iter().filter_map(|id| plain.remove(id)?.submission.key_hash("ana"));
                    assert_eq!(runs.remove(&gone), Vec::from_iter(keys));
                }
                1..6 if plain.contains_key(&id) => {
                    let publish =
                        |run: &mut Run| (run.state, run.result) = (RunState::Published, "r".into());
                    runs.change(id, publish);
                    plain.entry(id).and_modify(publish);
                }
                _ => {
                    runs.push(plain.entry(RunId(turn)).or_insert(draw(&dice, RunId(turn))).clone())
                }
            }
            assert_eq!(Vec::from_iter(runs.removed_since(&earlier)), gone);
            assert_eq!(runs.get(&id).as_deref(), plain.get(&id));
            let Run { trace, submission, .. } = draw(&dice, id);
            let own = plain.values().filter(|run| run.trace == trace);
            let found = runs.get_all(&runs.of_trace(trace));
            assert!(found.iter().map(|run| &**run).eq(own.clone()));
            let alike = own.filter(|run| run.submission.identity == submission.identity);
            assert!(
                runs.with_identity(trace, &submission.identity)
                    .map(|it| it.id)
                    .eq(alike.map(|it| it.id))
            );
            if let Some(key) = submission.key_hash("ana") {
                let keyed = plain.get(&id).filter(|run| run.submission.key.is_some());
                assert_eq!(runs.with_key(key).as_deref(), keyed);
            }
            if turn % 100 == 0 {
                let copy: Runs = records::decode(&records::encode(&runs)).unwrap();
                assert_eq!(runs.counts(), Runs::from_iter(plain.values().cloned()).counts());
                assert!(copy.values().map(Arc::unwrap_or_clone).eq(plain.values().cloned()));
                runs = copy;
            }
        }
        assert!(runs.pages.values().any(|page| matches!(page.body, Body::Packed(_))));
    }
}
