//! When a difference gives up. All that its task has done is then lost, so there are two limits.
//!
//! It must be cheaper so far than simulating every tile. And its work on a wave that may yet reach
//! everyone must be small beside the task: that is all since the last cut, and whatever was wide,
//! less what the narrow sections after it have saved.

/// Simulating only what differs pays while no more than one in this many tiles does.
pub const RARITY: u32 = 4;
/// The share of a task that may be at stake is this many times smaller.
const CAUTION: u64 = 6;

/// It counts events, of which each tile has an equal share in each section of its window.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Budget {
    /// With 0 it never gives up.
    rarity: u64,
    task: u64,
    /// Those of one tile in the present section, and whether that ends at a cut.
    tile: u64,
    ends_at_cut: bool,
    /// Of the tiles that woke, and of all: so far, and as they were at the last cut.
    counts: [u64; 2],
    at_cut: [u64; 2],
    /// Of the tiles that woke between two cuts along with too many others, less those that have slept since to make up for them.
    wide: u64,
    /// Of those that woke since the last cut, in sections that end at none.
    open: u64,
}

impl Budget {
    pub fn new(rarity: u32, task_events: u64) -> Self {
        Self { rarity: rarity.into(), task: task_events, ..Self::default() }
    }

    pub fn begin_section(&mut self, events: u64, shards: usize, ends_at_cut: bool) {
        (self.tile, self.ends_at_cut) = (events.div_ceil(shards as u64), ends_at_cut);
        self.counts[1] += self.tile * shards as u64;
    }

    /// Whether so many more tiles may wake.
    pub fn allows(&self, tiles: usize) -> bool {
        let mut after = *self;
        after.wake(tiles);
        let Self { rarity, task, counts: [woken, all], wide, open, .. } = after;
        woken * rarity <= all && (wide + open) * rarity * CAUTION <= task
    }

    pub fn wake(&mut self, tiles: usize) {
        let events = self.tile * tiles as u64;
        self.counts[0] += events;
        self.open += if self.ends_at_cut { 0 } else { events };
    }

    pub fn pass_cut(&mut self) {
        let [woken, all] = [0, 1].map(|at| self.counts[at] - self.at_cut[at]);
        self.wide = match all.checked_sub(woken * self.rarity) {
            Some(saved) => self.wide.saturating_sub(saved / self.rarity.max(1)),
            None => self.wide + woken,
        };
        (self.at_cut, self.open) = (self.counts, 0);
    }

    /// The sleeping tiles' share of some events.
    pub fn spared(&self, events: u64) -> u64 {
        let [woken, all] = self.counts.map(u128::from);
        (u128::from(events) * all.saturating_sub(woken) / all.max(1)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 sections of 100 tiles it finishes.
    fn finished(has_cuts: bool, awake: impl Fn(usize) -> usize) -> usize {
        let mut budget = Budget::new(RARITY, 100 * 100);
        let goes_on = |&section: &usize| {
            budget.begin_section(100, 100, has_cuts);
            let goes_on = budget.allows(awake(section));
            budget.wake(awake(section));
            if has_cuts {
                budget.pass_cut();
            }
            goes_on
        };
        (0..100).take_while(goes_on).count()
    }

    #[test]
    fn a_wave_is_followed_while_cuts_keep_it_narrow_or_it_dies_out() {
        assert_eq!(finished(true, |_| 20), 100);
        assert_eq!(finished(false, |section| if section < 10 { 20 } else { 0 }), 100);
    }

    #[test]
    fn bursts_do_not_add_up_if_narrow_sections_make_up_for_each() {
        assert_eq!(finished(true, |section| if section % 10 == 9 { 100 } else { 10 }), 100);
        let in_a_row = |section| if (80..90).contains(&section) { 100 } else { 10 };
        assert!(finished(true, in_a_row) <= 85);
    }

    #[test]
    fn little_is_lost_on_a_wave_that_reaches_everyone() {
        assert_eq!(finished(true, |_| 100), 0);
        assert!(finished(true, |section| if section < 80 { 1 } else { 100 }) <= 85);
        let lost: usize = (0..finished(false, |section| section / 4)).map(|at| at / 4).sum();
        assert!((1..100 * 100 / 20).contains(&lost), "{lost}");
    }
}
