//! Decides which server's reply to one call counts: that which first brings bytes that no other has.
//!
//! A reply goes on from another only if it began with the very bytes that were taken from that one.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

/// Counts the replies that have been asked for.
pub(super) type Entrant = u32;
pub(super) const FIRST: Entrant = 0;

/// The start of a reply.
#[derive(Clone, Default)]
pub(super) struct Prefix(blake3::Hasher);

impl Prefix {
    pub fn bytes(&self) -> u64 {
        self.0.count()
    }
}

/// A reply that is not the one whose start was taken.
#[derive(Debug, PartialEq)]
pub(super) struct Differs;

pub(super) struct Race<'a> {
    /// What each has brought, and what keeps its thread reading.
    running: BTreeMap<Entrant, (Prefix, Arc<()>)>,
    entered: Entrant,
    taken: &'a mut Prefix,
    leader: Option<Entrant>,
}

impl<'a> Race<'a> {
    /// `taken` may have come from earlier tries.
    pub fn new(taken: &'a mut Prefix) -> Self {
        Self { running: BTreeMap::new(), entered: FIRST, taken, leader: None }
    }

    /// The handle lasts for as long as this reply is wanted.
    pub fn enter(&mut self) -> (Entrant, Weak<()>) {
        let entrant = self.entered;
        self.entered += 1;
        (entrant, Arc::downgrade(&self.running.entry(entrant).or_default().1))
    }

    pub fn leader(&self) -> Option<Entrant> {
        self.leader
    }

    pub fn is_contested(&self) -> bool {
        self.running.len() > 1
    }

    /// Gives those of the bytes that are new. If any are, all other replies are given up.
    pub fn advance<'b>(&mut self, entrant: Entrant, bytes: &'b [u8]) -> Result<&'b [u8], Differs> {
        let Some((brought, _)) = self.running.get_mut(&entrant) else { return Ok(&[]) };
        let behind = self.taken.bytes() - brought.bytes();
        let (repeated, new) = bytes.split_at(behind.min(bytes.len() as u64) as usize);
        brought.0.update(repeated);
        let has_caught_up = behind > 0 && brought.bytes() == self.taken.bytes();
        if has_caught_up && brought.0.finalize() != self.taken.0.finalize() {
            return Err(Differs);
        }
        if !new.is_empty() {
            brought.0.update(new);
            (*self.taken, self.leader) = (brought.clone(), Some(entrant));
            self.running.retain(|&other, _| other == entrant);
        }
        Ok(new)
    }

    /// Whether it has brought less than was taken.
    pub fn is_behind(&self, entrant: Entrant) -> bool {
        self.running.get(&entrant).is_some_and(|(brought, _)| brought.bytes() < self.taken.bytes())
    }

    /// False if it had been given up already.
    pub fn leave(&mut self, entrant: Entrant) -> bool {
        self.running.remove(&entrant).is_some()
    }

    /// Has a reply that is still catching up take the place of a leader that has failed, if there is one.
    pub fn replace_leader(&mut self) -> bool {
        let Some(failed) = self.leader else { return false };
        self.leave(failed);
        self.running.keys().next().inspect(|&&next| self.leader = Some(next)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_byte_is_taken_once_and_a_server_that_was_only_busy_keeps_its_lead() {
        let mut taken = Prefix::default();
        let mut race = Race::new(&mut taken);
        let (first, first_wanted) = race.enter();
        assert_eq!(race.advance(first, b"abc").unwrap(), b"abc");
        let (second, second_wanted) = race.enter();
        assert_eq!(race.advance(second, b"abc").unwrap(), b"");
        assert_eq!(race.advance(first, b"d").unwrap(), b"d");
        assert_eq!(second_wanted.strong_count(), 0);

        let (third, _) = race.enter();
        assert_eq!(race.advance(second, b"defg").unwrap(), b"");
        assert_eq!(race.advance(third, b"ab").unwrap(), b"");
        assert!(race.replace_leader());
        assert_eq!((first_wanted.strong_count(), race.advance(first, b"e").unwrap().len()), (0, 0));
        assert_eq!(race.advance(third, b"cdef").unwrap(), b"ef");
        assert!(!race.replace_leader());
    }
}
