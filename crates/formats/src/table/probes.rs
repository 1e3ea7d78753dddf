//! Pairs the rows `MPI_Mprobe` and `MPI_Mrecv`, whose cells name a peer and no message.
//!
//! A receive takes the oldest probed message with its envelope. Both get a request number that no
//! row can have, and so does whatever ends an `MPI_Imrecv`.

use std::collections::VecDeque;

use ripplecast_trace::{CommId, Part, PartKind, RankId, RequestNumbers};
use rustc_hash::FxHashMap;

/// Far from the numbers that programs use.
const FIRST_NUMBER: u64 = 0xfe << 56;

#[derive(Default)]
pub(super) struct Probes {
    numbers: RequestNumbers,
    messages: FxHashMap<(RankId, i32, CommId), VecDeque<u64>>,
    /// For each open `MPI_Imrecv`, by its row's request, its message's number.
    renamed: FxHashMap<u64, u64>,
}

impl Probes {
    /// Whether a row's request is an `MPI_Imrecv` that has not ended.
    pub fn is_open(&self, request: u64) -> bool {
        self.renamed.contains_key(&request)
    }

    pub fn number(&mut self, parts: &mut Vec<Part>) {
        let mut completes = None;
        for part in parts.iter_mut() {
            let envelope = (part.peer, part.tag, part.comm);
            match (part.kind, part.request) {
                (PartKind::MatchedProbe, None) => {
                    let number = FIRST_NUMBER + self.numbers.take();
                    self.messages.entry(envelope).or_default().push_back(number);
                    part.request = Some(number);
                }
                (PartKind::MatchedRecv, own) => {
                    let Some(queue) = self.messages.get_mut(&envelope) else { continue };
                    part.request = queue.pop_front();
                    if queue.is_empty() {
                        self.messages.remove(&envelope);
                    }
                    match own {
                        Some(own) => self.renamed.extend(part.request.map(|number| (own, number))),
                        None => completes = part.request,
                    }
                }
                (kind, Some(own)) if kind.ends_request() && !self.renamed.is_empty() => {
                    if let Some(number) = self.renamed.remove(&own) {
                        part.request = Some(number);
                        self.numbers.free(number - FIRST_NUMBER);
                    }
                }
                _ => {}
            }
        }
        if let Some(number) = completes {
            parts.push(Part::complete(number));
            self.numbers.free(number - FIRST_NUMBER);
        }
    }
}
