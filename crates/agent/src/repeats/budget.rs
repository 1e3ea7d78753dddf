//! Pauses the search for repeats while it costs more than it saves.

/// What a word gains or loses, about in proportion to the time: as a repeat, if it is read in vain,
/// and if a template is learnt from it.
pub const REPEATED: i64 = 2;
pub const MISSED: i64 = -1;
pub const LEARNT: i64 = -8;
/// Enough to learn a loop of 3,000 calls at one go. A longer one keeps its templates over a pause.
const MOST_CREDIT: i64 = 1 << 18;
/// A pause is twice as long as the last, so one wastes no more than had gone by without repeats.
const PAUSE_WORDS: [usize; 2] = [1 << 16, 1 << 23];

#[derive(Default)]
pub struct Budget {
    debt: i64,
    last_pause_words: usize,
    paused_words: usize,
}

impl Budget {
    pub fn is_paused(&self) -> bool {
        self.paused_words > 0
    }

    /// Notes words that were taken during a pause.
    pub fn pass(&mut self, words: usize) {
        self.paused_words = self.paused_words.saturating_sub(words);
    }

    #[inline(always)]
    pub fn add(&mut self, gain: i64, words: usize) {
        self.debt -= gain * words as i64;
    }

    /// Decides whether to pause.
    pub fn review(&mut self) {
        if self.debt > MOST_CREDIT {
            self.paused_words = (2 * self.last_pause_words).clamp(PAUSE_WORDS[0], PAUSE_WORDS[1]);
            (self.debt, self.last_pause_words) = (0, self.paused_words);
        } else if self.debt < -MOST_CREDIT {
            (self.debt, self.last_pause_words) = (0, 0);
        }
    }
}

#[test]
fn a_vain_search_is_rare_and_resumes_once_calls_repeat() {
    let mut budget = Budget::default();
    let mut searched = |gain, batches| {
        let searches = |_: &u32| {
            if budget.is_paused() {
                budget.pass(4096);
                return false;
            }
            budget.add(gain, 4096);
            budget.review();
            true
        };
        (0..batches).filter(searches).count()
    };
    assert!(searched(MISSED, 100_000) < 5000);
    assert!(searched(REPEATED, 100_000) > 97_000);
    assert_eq!(searched(MISSED, 50), 50);
}
