//! Notes in which regions and steps a rank has compute blocks, since a delay needs a gap elsewhere.
//!
//! Most steps need no note: whatever selects one of their calls selects one of their blocks too, or
//! none in any step.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use ripplecast_tile::{Blocks, OddSteps};
use ripplecast_trace::{ChunkBody, Op, RegionKey, Step};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::read::Batch;

/// The regions of a step's events, each with whether it is a block's.
type Contents = Vec<(RegionKey, bool)>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct BlockFinder {
    paths: FxHashMap<RegionKey, String>,
    numbers: FxHashMap<Contents, usize>,
    /// Steps in a row that have the same contents, with the number of those.
    runs: Vec<(RangeInclusive<Step>, usize)>,
    step: Option<Step>,
    /// Of the current step and of the one before, in the order of their first events.
    contents: [Contents; 2],
    /// By kind of call: the latest step that has had it.
    seen_in: Vec<Step>,
}

impl BlockFinder {
    pub fn read_chunk(&mut self, body: &ChunkBody) {
        self.paths
            .extend(body.notes.regions.iter().map(|path| (RegionKey::of(path), path.clone())));
    }

    /// Takes some of a batch's calls, which are all of one step.
    pub fn read(&mut self, batch: &Batch, step: Step, calls: Range<usize>) {
        if batch.begins_chunk && calls.start == 0 {
            self.seen_in.clear();
        }
        if step == Step::NONE {
            return;
        }
        if self.step != Some(step) {
            self.leave_step();
            self.step = Some(step);
        }
        self.seen_in.resize(batch.kinds.items.len(), Step::NONE);
        for &kind in &batch.kind[calls] {
            if std::mem::replace(&mut self.seen_in[kind as usize], step) != step {
                let kind = &batch.kinds.items[kind as usize];
                self.contents[0].push((kind.region, kind.op == Op::Compute));
            }
        }
        // A long step brings its kinds anew with each chunk.
        if batch.begins_chunk && self.contents[0].len() > 2 * self.paths.len() + 2 {
            self.contents[0] = distinct(&self.contents[0]);
        }
    }

    fn leave_step(&mut self) {
        let Some(step) = self.step.take() else { return };
        let number = match self.runs.last() {
            Some(&(_, number)) if self.contents[0] == self.contents[1] => number,
            _ => {
                let next = self.numbers.len();
                *self.numbers.entry(distinct(&self.contents[0])).or_insert(next)
            }
        };
        extend(&mut self.runs, step..=step, number);
        self.contents.swap(0, 1);
        self.contents[0].clear();
    }

    pub fn finish(mut self) -> Blocks<RegionKey> {
        self.leave_step();
        let regions = BTreeSet::from_iter(self.numbers.keys().flat_map(|it| regions_of(it, true)));
        let mut known = FxHashMap::default();
        let mut selectors = |regions: &mut dyn Iterator<Item = RegionKey>| {
            let mut all = FxHashSet::default();
            for region in regions {
                let new = || selectors_of(region, self.paths.get(&region));
                all.extend(known.entry(region).or_insert_with(new).iter().copied());
            }
            all
        };
        let has_one_kind_of_step = self.numbers.len() <= 1;
        let ever = selectors(&mut regions.iter().copied().filter(|_| !has_one_kind_of_step));
        // The regions of the blocks of those steps that need a note.
        let mut noted = vec![None; self.numbers.len()];
        for (contents, &number) in &self.numbers {
            let own = Vec::from_iter(regions_of(contents, true));
            if own.len() < regions.len() {
                let now = selectors(&mut own.iter().copied());
                let calls = selectors(&mut regions_of(contents, false));
                let is_odd = calls.iter().any(|it| ever.contains(it) && !now.contains(it));
                noted[number] = is_odd.then_some(own);
            }
        }
        let mut runs = Vec::new();
        for (steps, number) in self.runs {
            extend(&mut runs, steps, noted[number].as_ref());
        }
        let mut odd = BTreeMap::<_, Vec<_>>::new();
        for (steps, regions) in runs.into_iter().filter_map(|(steps, own)| Some((steps, own?))) {
            odd.entry(regions).or_default().push(steps);
        }
        let odd = odd.into_iter().map(|(own, steps)| OddSteps { regions: own.clone(), steps });
        Blocks { regions: regions.into_iter().collect(), odd: odd.collect() }
    }
}

fn distinct(contents: &Contents) -> Contents {
    let mut contents = contents.clone();
    contents.sort_unstable();
    contents.dedup();
    contents
}

fn regions_of(contents: &Contents, of_blocks: bool) -> impl Iterator<Item = RegionKey> {
    contents.iter().filter(move |it| it.1 == of_blocks).map(|it| it.0)
}

fn extend<T: PartialEq>(
    runs: &mut Vec<(RangeInclusive<Step>, T)>,
    steps: RangeInclusive<Step>,
    value: T,
) {
    match runs.last_mut() {
        Some((run, last)) if *last == value => *run = *run.start()..=*steps.end(),
        _ => runs.push((steps, value)),
    }
}

/// A way to choose regions in a scenario.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Selector {
    All,
    WholePath(RegionKey),
    /// A name in the path, or several in a row.
    Within(RegionKey),
}

fn selectors_of(region: RegionKey, path: Option<&String>) -> Vec<Selector> {
    let names = Vec::from_iter(path.iter().flat_map(|path| path.split('/')));
    let stretches = (1..=names.len()).flat_map(|length| names.windows(length));
    let within = stretches.map(|names| Selector::Within(RegionKey::of(&names.join("/"))));
    [Selector::All, Selector::WholePath(region)].into_iter().chain(within).collect()
}
