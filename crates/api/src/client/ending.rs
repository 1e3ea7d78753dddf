//! Tells a whole reply from a cut one where HTTP cannot: by the mark of [`END_HEADER`].

use std::io::{self, ErrorKind};

use ureq::http::HeaderMap;
use ureq::http::header::{CONTENT_LENGTH, TRANSFER_ENCODING};

use crate::END_HEADER;

/// Holds back the last bytes of a reply, which may turn out to be the mark.
pub(super) struct Ending {
    mark: Vec<u8>,
    held: Vec<u8>,
    /// What is wrong with the reply if it ends otherwise.
    fault: Option<&'static str>,
}

impl Ending {
    /// A proxy may drop the header on either way. A file then needs a length or chunks, or else the mark all the same.
    pub fn new(call: &HeaderMap, reply: &HeaderMap, is_file: bool) -> Self {
        let is_framed = reply.contains_key(CONTENT_LENGTH) || reply.contains_key(TRANSFER_ENCODING);
        let fault = match reply.contains_key(END_HEADER) {
            true => Some("the reply was cut short"),
            false => (is_file && !is_framed).then_some(
                "the file may be cut short, since a proxy drops both its length and the header Ripplecast-End",
            ),
        };
        let mark = reply.get(END_HEADER).or(call.get(END_HEADER));
        Self { mark: mark.map_or(Vec::new(), |it| it.as_bytes().to_vec()), held: Vec::new(), fault }
    }

    /// Takes the next bytes, and gives those that are now known to be no part of the mark.
    pub fn pass(&mut self, bytes: &[u8]) -> Vec<u8> {
        self.held.extend_from_slice(bytes);
        let last = self.held.split_off(self.held.len().saturating_sub(self.mark.len()));
        std::mem::replace(&mut self.held, last)
    }

    /// Gives the rest of the content.
    pub fn finish(self) -> io::Result<Vec<u8>> {
        match self.fault {
            _ if self.held == self.mark => Ok(Vec::new()),
            Some(fault) => Err(io::Error::new(ErrorKind::UnexpectedEof, fault)),
            None => Ok(self.held),
        }
    }
}
