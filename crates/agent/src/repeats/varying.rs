//! Repeats an exchange whose messages have other sizes or tags each time, as in a particle code.
//!
//! Those two pass from the arguments, or from a receive's status, into the events unchanged. That is
//! checked against what the plain path made of the exchange, and if it does not hold there is no short way.

use ripplecast_trace::{Counter, Part};

use super::exchange::{Exchange, KeyedCall};
use super::template::Template;
use crate::posts::Tallied;
use crate::rank::{Error, Rank, RawPart};
use crate::wire::{mode, part, verb};

/// Of a part's second word: the peer, and whether the tag is a wildcard.
const STEADY_BITS: u64 = 1 << 63 | u32::MAX as u64;

struct Message {
    call: usize,
    part: usize,
    /// The place in the key of the part that has its size and tag.
    source: usize,
    /// That of the part at which it is counted, and then its count's place among the template's.
    counted: usize,
}

pub struct Varying {
    template: Template,
    messages: Vec<Message>,
}

fn raw_at(key: &[u64], place: usize) -> RawPart {
    key[place..].first_chunk().expect("a part is whole").into()
}

/// The places of a call's sends and receives.
fn messages<'a>(
    key: &'a [u64],
    call: &KeyedCall,
) -> impl Iterator<Item = (usize, usize)> + use<'a> {
    let posts = matches!(call.verb, verb::SEND | verb::RECV | verb::SENDRECV);
    let kinds = [part::SEND, part::SYNC_SEND, part::BUFFERED_SEND, part::RECV];
    call.parts().enumerate().filter(move |&(_, place)| posts && kinds.contains(&(key[place] as u8)))
}

fn counter(&Part { kind, peer, comm, tag, .. }: &Part) -> Counter {
    let lane = Counter::lane(comm, tag);
    if kind.sends() { Counter::Sends(peer, lane) } else { Counter::Receives(peer, lane) }
}

impl Varying {
    /// Makes `outline` the exchange's key without its sizes and tags.
    pub fn outline(exchange: &Exchange, outline: &mut Vec<u64>) {
        outline.clone_from(&exchange.key);
        let mut clear = |place: usize| {
            outline[place] &= 0xff;
            outline[place + 1] &= STEADY_BITS;
        };
        for call in exchange.calls() {
            match call.completes() {
                true => call.parts().for_each(&mut clear),
                false => messages(&exchange.key, &call).for_each(|(_, place)| clear(place)),
            }
        }
    }

    /// `template` has just been learnt from `exchange`.
    pub fn of(template: Template, exchange: &Exchange) -> Option<Self> {
        // By request: its message, if it is a receive.
        let (key, mut all, mut receives) = (&exchange.key, Vec::<Message>::new(), Vec::new());
        for (index, call) in exchange.calls().enumerate() {
            let before = all.len();
            all.extend(messages(key, &call).map(|(part, source)| Message {
                call: index,
                part,
                source,
                counted: source,
            }));
            let count = all.len() - before;
            if count > 0 && [call.parts().count(), template.calls[index].parts.len()] != [count; 2]
            {
                return None;
            }
            match (call.verb, call.mode) {
                (verb::START, _) | (verb::SENDRECV, mode::IMMEDIATE) => return None,
                (verb::RECV, mode::IMMEDIATE) if count > 0 => receives.push(Some(all.len() - 1)),
                (_, mode::IMMEDIATE) => receives.push(None),
                _ => {}
            }
            for place in call.parts().filter(|_| call.completes()) {
                let status = raw_at(key, place);
                if let Some(message) = receives[status.handle as usize] {
                    let has_matched = status.kind == part::DONE && status.peer >= 0;
                    let asked = raw_at(key, all[message].source);
                    if asked.peer < 0 || asked.tag < 0 {
                        all[message].counted = place;
                    }
                    all[message].source = has_matched.then_some(place)?;
                }
            }
        }

        all.sort_by_key(|message| message.counted);
        let mut counts =
            template.tallied.iter().enumerate().filter_map(|(place, tallied)| match tallied {
                Tallied::Messages(counter) => Some((place, *counter)),
                _ => None,
            });
        for message in &mut all {
            let (own, raw) =
                (&template.calls[message.call].parts[message.part], raw_at(key, message.source));
            let is_passed_on = (own.tag, own.bytes) == (raw.tag, raw.bytes);
            message.counted =
                counts.next().filter(|count| is_passed_on && count.1 == counter(own))?.0;
        }
        counts.next().is_none().then_some(Self { template, messages: all })
    }

    /// Does for `exchange`, whose records are `words`, all that the plain path would.
    pub fn repeat(
        &mut self,
        exchange: &Exchange,
        words: &[u64],
        rank: &mut Rank,
    ) -> Result<(), Error> {
        for message in &self.messages {
            let own = &mut self.template.calls[message.call].parts[message.part];
            let raw = raw_at(&exchange.key, message.source);
            (own.tag, own.bytes) = (raw.tag, raw.bytes);
            self.template.tallied[message.counted] = Tallied::Messages(counter(own));
        }
        self.template.count(rank);
        self.template.tally(rank);
        self.template.repeat_by_call(None, words, rank)
    }
}
