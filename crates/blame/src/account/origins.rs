//! Takes each wait back to where its parts began.
//!
//! A wait is made of its cause's own delay and of waits that the cause passed on. All that a wait costs, with
//! what later ones owe to it, is divided among those parts from the last wait to the first.

use std::ops::Range;

use ripplecast_tile::RegionId;
use ripplecast_trace::RankId;

use super::Account;

/// All of a wait. Shares are whole numbers, so that their sums do not depend on the order of the waits.
const WHOLE: i64 = 1 << 30;
/// A wait is forgotten once it makes up less than this of the recent ones together.
const FADED: i64 = WHOLE / 10_000;

/// A rank and a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Root(pub RankId, pub RegionId);

impl Root {
    pub const UNLINKED: Self = Self(RankId::NONE, RegionId(0));
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Root(Root),
    /// An earlier wait, by its place.
    Wait(u32),
}

#[derive(Clone, Copy)]
struct Divided {
    /// Where its parts end.
    end: usize,
    cost_ns: i64,
    /// Where its largest part began.
    root: Root,
}

/// What a wait makes up of the recent ones.
#[derive(Clone, Copy, Default)]
struct Stake {
    /// Summed over them.
    in_all: i64,
    /// The wait through which all of that passes, and its share of that one. It stays if that is itself.
    holder: u32,
    share: i64,
}

#[derive(Default)]
pub(super) struct Origins {
    waits: Vec<Divided>,
    /// Each with its weight among its wait's.
    parts: Vec<(Source, i64)>,
    /// So many waits are left from before the last settlement.
    carried: usize,
}

fn portion(all: i64, part: i64, whole: i64) -> f64 {
    all as f64 / whole as f64 * part as f64
}

impl Origins {
    /// Of the next wait.
    #[inline(always)]
    pub fn add_part(&mut self, source: Source, ns: i64) {
        if ns > 0 {
            self.parts.push((source, ns));
        }
    }

    /// Gives its place.
    #[inline(always)]
    pub fn add_wait(&mut self, cost_ns: i64, root: Root) -> u32 {
        self.waits.push(Divided { end: self.parts.len(), cost_ns, root });
        self.waits.len() as u32 - 1
    }

    #[inline(always)]
    pub fn root(&self, place: u32) -> Root {
        self.waits[place as usize].root
    }

    fn parts_of(&self, at: usize) -> (Range<usize>, i64) {
        let places = at.checked_sub(1).map_or(0, |it| self.waits[it].end)..self.waits[at].end;
        (places.clone(), self.parts[places].iter().map(|part| part.1).sum())
    }

    fn book(&mut self, source: Source, ns: i64, account: &mut Account) {
        match source {
            Source::Wait(at) => self.waits[at as usize].cost_ns += ns,
            Source::Root(Root::UNLINKED) => account.unlinked_ns += ns,
            Source::Root(Root(rank, region)) => {
                if let Some(sum_ns) = account.region_caused_ns.get_mut(region.index()) {
                    *sum_ns += ns;
                    account.caused_ns[rank.index()] += ns;
                }
            }
        }
    }

    /// Books what all its waits cost. It keeps only what it takes to book more to the `recent` ones, whose
    /// places it changes.
    pub fn settle(&mut self, account: &mut Account, recent: &mut [&mut u32]) {
        for at in (0..self.waits.len()).rev() {
            let Divided { cost_ns: cost_ns @ 1.., root, .. } = self.waits[at] else { continue };
            let (places, whole) = self.parts_of(at);
            let (mut left_ns, mut left) = (cost_ns, whole);
            for place in places {
                let (source, weight) = self.parts[place];
                // The parts of a carried wait are in no fixed order, so each is rounded by itself.
                let ns = if at < self.carried {
                    portion(cost_ns, weight, whole) as i64
                } else if weight == left {
                    left_ns
                } else {
                    (portion(left_ns, weight, left) + 0.5) as i64
                };
                self.book(source, ns.min(left_ns), account);
                (left_ns, left) = ((left_ns - ns).max(0), left - weight);
            }
            self.book(Source::Root(root), left_ns, account);
        }
        let (mut stakes, mut parts) = self.stakes(recent);
        parts.sort_unstable();
        let mut each = parts.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).peekable();
        self.parts.clear();
        self.carried = 0;
        for at in 0..stakes.len() {
            if stakes[at].in_all < FADED || stakes[at].holder != at as u32 {
                continue;
            }
            while let Some(alike) = each.next_if(|alike| alike[0].0 == at as u32) {
                let source = match alike[0].1 {
                    Source::Wait(earlier) => Source::Wait(stakes[earlier as usize].holder),
                    root => root,
                };
                self.add_part(source, alike.iter().map(|part| part.2).sum());
            }
            self.waits[self.carried] =
                Divided { end: self.parts.len(), cost_ns: 0, root: self.waits[at].root };
            // From here on it is the wait's new place.
            stakes[at].holder = self.carried as u32;
            self.carried += 1;
        }
        self.waits.truncate(self.carried);
        recent.iter_mut().for_each(|place| **place = stakes[**place as usize].holder);
    }

    /// Each wait's stake, and the parts of those that stay, each with its wait and its weight. A wait that only
    /// one of those leads to becomes part of it, so a long chain takes no more room than its roots.
    fn stakes(&self, recent: &[&mut u32]) -> (Vec<Stake>, Vec<(u32, Source, i64)>) {
        let count = recent.iter().map(|place| **place as usize + 1).max().unwrap_or(0);
        let (mut stakes, mut parts) = (vec![Stake::default(); count], Vec::new());
        for &&mut holder in recent {
            stakes[holder as usize] = Stake { in_all: WHOLE, holder, share: WHOLE };
        }
        for at in (0..count).rev() {
            let Stake { in_all: in_all @ FADED.., holder, share } = stakes[at] else { continue };
            let (places, whole) = self.parts_of(at);
            for &(source, weight) in &self.parts[places] {
                let [in_all, share] =
                    [in_all, share].map(|it| (portion(it, weight, whole) + 0.5) as i64);
                if share == 0 {
                    continue;
                }
                parts.push((holder, source, share));
                if let Source::Wait(earlier) = source {
                    let own = &mut stakes[earlier as usize];
                    (own.holder, own.share) = match own.share == 0 || own.holder == holder {
                        true => (holder, own.share + share),
                        false => (earlier, WHOLE),
                    };
                    own.in_all += in_all;
                }
            }
        }
        parts.retain_mut(|(_, source, _)| {
            let Source::Wait(at) = *source else { return true };
            let is_faded = stakes[at as usize].in_all < FADED;
            *source = if is_faded { Source::Root(self.root(at)) } else { *source };
            is_faded || stakes[at as usize].holder == at
        });
        (stakes, parts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What four ranks caused, if each of many waits passes on some of the last eight.
    fn caused_ns(seed: u64, round: usize) -> (Vec<i64>, usize) {
        let (rng, mut origins) = (&mut fastrand::Rng::with_seed(seed), Origins::default());
        let mut account =
            Account { caused_ns: vec![0; 4], region_caused_ns: vec![0], ..Account::default() };
        let (mut recent, mut most) = (Vec::<u32>::new(), 0);
        for at in 1..=20_000 {
            let root = Root(RankId((at / 700 % 4) as u32), RegionId(0));
            for _ in 0..recent.len().min(1 + seed as usize % 3) {
                let earlier = Source::Wait(recent[rng.usize(..recent.len())]);
                origins.add_part(earlier, rng.i64(1..1_000_000));
            }
            origins.add_part(Source::Root(root), rng.i64(1..100_000));
            recent.insert(0, origins.add_wait(1_000_000, root));
            recent.truncate(8);
            if at % round == 0 {
                origins.settle(&mut account, &mut Vec::from_iter(&mut recent));
                most = origins.waits.len().max(most);
            }
        }
        (account.caused_ns, most)
    }

    #[test]
    fn costs_do_not_depend_on_how_often_they_are_settled() {
        for (seed, round) in itertools::iproduct!(0..6, [50, 1_000]) {
            let [(once_ns, _), (often_ns, kept)] = [20_000, round].map(|it| caused_ns(seed, it));
            assert_eq!(often_ns.iter().sum::<i64>(), 20_000 * 1_000_000);
            assert!(once_ns.iter().zip(&often_ns).all(|(a, b)| (a - b).abs() < a / 100_000));
            assert!(kept < 2_000, "{kept}");
        }
    }
}
