//! A model that runs on the ranks of several components, and how to tell it from a library that each calls alone.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::components::{Recording, name_in};

/// Work that is divided among several components' ranks gives them the same time, within this ratio.
const EVEN: f64 = 1.25;
/// Their own work is seldom within this ratio by chance, and their sizes must change by more to show a trend.
const SAME: f64 = 1.05;

#[derive(Clone, Debug)]
pub(super) struct SharedWork {
    pub components: Vec<usize>,
    /// Ascending.
    pub paths: Vec<String>,
    /// Whether the likeliest reading is that it is divided among all their ranks.
    pub is_pooled: bool,
    /// The recordings have them in one proportion, in which both readings give the same times.
    pub is_open: bool,
}

/// The largest over the least.
fn spread(all: impl Iterator<Item = f64>) -> f64 {
    all.minmax().into_option().map_or(1., |(least, most)| most / least)
}

impl Recording {
    /// Whether some components have a communicator to themselves, or messages as on one mesh.
    fn are_joined(&self, components: &[usize]) -> bool {
        let ranks = |at: &usize| &self.components[*at].ranks;
        let members = components.iter().map(ranks).kmerge().copied().collect_vec();
        let of = |rank| components.iter().position(|at| ranks(at).binary_search(rank).is_ok());
        let is_mesh = self
            .talk
            .messages
            .iter()
            .any(|pairs| !pairs.iter().filter_map(|[a, b]| Some(of(a)? == of(b)?)).all_equal());
        is_mesh
            || components.len() < self.components.len()
                && self.talk.communicators.contains(&members)
    }
}

impl SharedWork {
    /// All that is or may be. The time of a component's own work in a library goes by its own size.
    pub fn all_in(recordings: &[Recording]) -> Vec<Self> {
        let first = &recordings[0].components;
        let mut sharers = BTreeMap::<&String, Vec<usize>>::new();
        for (at, own) in first.iter().enumerate() {
            own.profile.keys().for_each(|path| sharers.entry(path).or_default().push(at));
        }
        let alone = sharers.values().filter(|all| all.len() == 1);
        let with_own_work = BTreeSet::from_iter(alone.map(|all| all[0]));
        sharers.retain(|_, all| all.len() > 1 && all.iter().all(|at| with_own_work.contains(at)));
        let (mut paths, mut joined) = (BTreeMap::<_, Vec<String>>::new(), BTreeMap::new());
        for (path, all) in sharers {
            let ns = |own: &Recording, at: usize| own.components[at].mean_ns(path).max(1.);
            let each = recordings.iter().map(|own| spread(all.iter().map(|&at| ns(own, at))));
            let unevenness = each.fold(1., f64::max);
            // How far the ratio of two components' figures moves from one recording to another.
            let shift = |of: &dyn Fn(&Recording, usize) -> f64| {
                let each = all
                    .iter()
                    .array_combinations()
                    .map(|[&a, &b]| spread(recordings.iter().map(|own| of(own, a) / of(own, b))));
                each.fold(1., f64::max)
            };
            let in_ranks = shift(&|own, at| own.components[at].ranks.len() as f64);
            let is_open = in_ranks < SAME * SAME;
            if unevenness >= EVEN || !is_open && shift(&ns) > in_ranks.sqrt() {
                continue;
            }
            let is_pooled = !is_open
                || unevenness < SAME
                || *joined.entry(all.clone()).or_insert_with(|| recordings[0].are_joined(&all));
            paths.entry((all, is_pooled, is_open)).or_default().push(path.clone());
        }
        let each = paths.into_iter().map(|((components, is_pooled, is_open), paths)| Self {
            components,
            paths,
            is_pooled,
            is_open,
        });
        each.collect()
    }

    pub fn has(&self, path: &str) -> bool {
        self.paths.binary_search_by(|own| own.as_str().cmp(path)).is_ok()
    }

    pub fn name(&self, first: &Recording) -> Option<String> {
        let all = first.components.iter().flat_map(|own| own.profile.keys());
        let profile = first.components[self.components[0]].profile.iter();
        name_in(profile.filter(|(path, _)| self.has(path)), all.filter(|path| !self.has(path)))
    }
}
