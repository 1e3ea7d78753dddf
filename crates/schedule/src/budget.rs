//! Bounds the requests that are sent a second time because the first is late.
//!
//! When all servers are busy, every request is late. Beyond a burst, the extra load is then a tenth.

const REQUESTS_PER_BACKUP: u32 = 10;

#[derive(Clone, Debug)]
pub struct Budget {
    credit: u32,
    most_credit: u32,
}

impl Budget {
    pub fn new(burst: u32) -> Self {
        let most_credit = burst * REQUESTS_PER_BACKUP;
        Self { credit: most_credit, most_credit }
    }

    pub fn handle_request(&mut self) {
        self.credit = (self.credit + 1).min(self.most_credit);
    }

    /// Whether one more backup may be sent, which is then paid for.
    pub fn poll_backup(&mut self) -> bool {
        self.credit.checked_sub(REQUESTS_PER_BACKUP).map(|left| self.credit = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn if_every_request_is_late_a_tenth_are_sent_twice() {
        let mut budget = Budget::new(5);
        let backups = (0..1000).filter(|_| (budget.handle_request(), budget.poll_backup()).1);
        assert_eq!(backups.count(), 104);
    }
}
