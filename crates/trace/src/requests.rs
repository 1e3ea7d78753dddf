//! Numbers for a rank's requests, for every source that makes up its own.

/// Hands out the lowest free number, so that a loop's events have the same shapes every time round.
#[derive(Debug, Default)]
pub struct RequestNumbers {
    taken: Vec<u64>,
    /// No word before this has a free bit.
    first_free: usize,
}

impl RequestNumbers {
    #[inline]
    pub fn take(&mut self) -> u64 {
        while self.taken.get(self.first_free) == Some(&u64::MAX) {
            self.first_free += 1;
        }
        if self.first_free == self.taken.len() {
            self.taken.push(0);
        }
        let bit = self.taken[self.first_free].trailing_ones();
        self.taken[self.first_free] |= 1 << bit;
        self.first_free as u64 * 64 + u64::from(bit)
    }

    /// A bit for each number that is taken, unless any of them is over 63.
    #[inline]
    pub fn taken(&self) -> Option<u64> {
        let (first, rest) = self.taken.split_first().unwrap_or((&0, &[]));
        rest.iter().all(|&word| word == 0).then_some(*first)
    }

    /// A number that was never handed out is ignored.
    #[inline]
    pub fn free(&mut self, number: u64) {
        let index = (number / 64) as usize;
        if let Some(word) = self.taken.get_mut(index) {
            *word &= !(1 << (number % 64));
            self.first_free = self.first_free.min(index);
        }
    }
}
