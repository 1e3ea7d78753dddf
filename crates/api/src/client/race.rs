//! Decides which server's reply to one call counts: that which first brings bytes that no other has.
//!
//! A server may be asked while another is in mid-reply only if all give the same bytes.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

/// Counts the replies that have been asked for.
pub(super) type Entrant = u32;
pub(super) const FIRST: Entrant = 0;

#[derive(Default)]
pub(super) struct Race {
    /// The bytes that each has brought, and what keeps its thread reading.
    running: BTreeMap<Entrant, (u64, Arc<()>)>,
    entered: Entrant,
    taken_bytes: u64,
    leader: Option<Entrant>,
}

impl Race {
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

    /// Gives those of the bytes that are new, if any are. All other replies are then given up.
    pub fn advance<'a>(&mut self, entrant: Entrant, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (brought_bytes, _) = self.running.get_mut(&entrant)?;
        *brought_bytes += bytes.len() as u64;
        let new_bytes = brought_bytes.checked_sub(self.taken_bytes).filter(|&it| it > 0)?;
        (self.taken_bytes, self.leader) = (*brought_bytes, Some(entrant));
        self.running.retain(|&other, _| other == entrant);
        Some(&bytes[bytes.len() - new_bytes as usize..])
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
        let mut race = Race::default();
        let (first, first_wanted) = race.enter();
        assert_eq!(race.advance(first, b"abc").unwrap(), b"abc");
        let (second, second_wanted) = race.enter();
        assert_eq!(race.advance(second, b"abc"), None);
        assert_eq!(race.advance(first, b"d").unwrap(), b"d");
        assert_eq!(second_wanted.strong_count(), 0);

        let (third, _) = race.enter();
        assert_eq!(race.advance(second, b"defg"), None);
        assert_eq!(race.advance(third, b"ab"), None);
        assert!(race.replace_leader());
        assert_eq!((first_wanted.strong_count(), race.advance(first, b"e")), (0, None));
        assert_eq!(race.advance(third, b"cdef").unwrap(), b"ef");
        assert!(!race.replace_leader());
    }
}
