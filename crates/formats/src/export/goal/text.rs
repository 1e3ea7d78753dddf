//! A schedule's text, held back while a message in it may yet turn out to be cancelled.

use std::io::{self, BufWriter, Write};
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::export::Output;

const MAX_HELD_BYTES: usize = 16 << 20;
/// Takes a withdrawn message's place, so that what follows it still follows.
const NOTHING: &[u8] = b"calc 0";
/// Fills the rest of that place, and is not written.
const FILLER: u8 = 0;

pub(super) struct Text {
    out: BufWriter<Output>,
    pub held: Vec<u8>,
    /// Where the message of each open request is in `held`.
    open: FxHashMap<u64, Range<usize>>,
    has_filler: bool,
}

impl Text {
    pub fn new(out: BufWriter<Output>) -> Self {
        Self { out, held: Vec::new(), open: FxHashMap::default(), has_filler: false }
    }

    pub fn open(&mut self, request: u64, message: Range<usize>) {
        self.open.insert(request, message);
    }

    /// Lets the request's message stand.
    pub fn keep(&mut self, request: u64) {
        self.open.remove(&request);
    }

    /// Takes the request's message back, and gives its text if it was still held.
    pub fn withdraw(&mut self, request: u64) -> Option<String> {
        let place = &mut self.held[self.open.remove(&request)?];
        let message = String::from_utf8_lossy(place).into_owned();
        place.fill(FILLER);
        place[..NOTHING.len()].copy_from_slice(NOTHING);
        self.has_filler = true;
        Some(message)
    }

    /// The requests that have kept too much text from being written, if they have.
    pub fn overdue(&self) -> Vec<u64> {
        if self.held.len() > MAX_HELD_BYTES { self.open.keys().copied().collect() } else { vec![] }
    }

    /// Writes what is held, unless a request is open and the rank goes on.
    pub fn release(&mut self, ends_rank: bool) -> io::Result<()> {
        if ends_rank {
            self.open.clear();
        }
        if self.open.is_empty() {
            if std::mem::take(&mut self.has_filler) {
                self.held.retain(|&byte| byte != FILLER);
            }
            self.out.write_all(&self.held)?;
            self.held.clear();
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.release(true)?;
        self.out.flush()
    }
}
