//! Tells a whole reply from a cut one where HTTP cannot: by the mark of [`crate::END_HEADER`].

use std::io::{self, ErrorKind};

/// Holds back the last bytes of a reply, which must turn out to be the mark.
pub(super) struct Ending {
    mark: Vec<u8>,
    held: Vec<u8>,
}

impl Ending {
    /// An empty mark holds nothing back, and ends any reply.
    pub fn new(mark: &[u8]) -> Self {
        Self { mark: mark.to_vec(), held: Vec::new() }
    }

    /// Takes the next bytes, and gives those that are now known to be no part of the mark.
    pub fn pass(&mut self, bytes: &[u8]) -> Vec<u8> {
        self.held.extend_from_slice(bytes);
        let last = self.held.split_off(self.held.len().saturating_sub(self.mark.len()));
        std::mem::replace(&mut self.held, last)
    }

    pub fn check(self) -> io::Result<()> {
        let cut = || io::Error::new(ErrorKind::UnexpectedEof, "the reply was cut short");
        (self.held == self.mark).then_some(()).ok_or_else(cut)
    }
}
