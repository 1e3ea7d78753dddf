//! Numbers and prices the links of a draft. A loop's messages come again and again, so what the
//! library and the model say of each is worked out once.

use ripplecast_tile::{End, Link, LinkKind};
use ripplecast_trace::Op;

use super::Matched;
use super::track::Half;
use crate::read::Role;
use crate::table::Table;

const REMEMBERED: usize = 256;
/// A smaller doubt about one transfer's cost gives the ends of a range no edges of their own.
pub(super) const LEAST_DOUBT_NS: i64 = 20_000;

/// A link's number, and its cost in the model.
#[derive(Clone, Copy, Default)]
pub(super) struct Price {
    pub link: u32,
    pub model_ns: i64,
    /// Whether it may have cost much more or less, if no call waited for it.
    pub may_be_hidden: bool,
}

/// Which graphs have an edge.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Certainty {
    #[default]
    RuledOut,
    /// Only the high end.
    Possible,
    /// All but the low end.
    Likely,
    Certain,
}

/// What a call waits for that closes a plain send or receive of one size, on one path.
#[derive(Clone, Copy, Default)]
pub(super) struct Terms {
    bytes: u64,
    /// Its side and its path. It is never 0.
    way: u8,
    /// The edges from its partner's post, its own, and its partner's move.
    pub certainties: [Certainty; 3],
    pub prices: [Price; 3],
}

pub(super) struct Prices {
    links: Table<Link>,
    /// By link: its price, and by [`End`] what it costs more there if no call waited for it.
    prices: Vec<(Price, [i64; 2])>,
    /// Those used last, by a hash.
    terms: Box<[Terms; REMEMBERED]>,
    /// Whether nothing more is noted about the ends, so that new links need no price there.
    pub is_past_ends: bool,
}

impl Default for Prices {
    fn default() -> Self {
        let terms = Box::new([Terms::default(); REMEMBERED]);
        Self { links: Table::default(), prices: Vec::new(), terms, is_past_ends: false }
    }
}

impl Prices {
    #[inline(always)]
    pub fn of(&mut self, window: &Matched, link: Link) -> Price {
        let number = self.links.number(link);
        if number as usize == self.prices.len() {
            self.add(window, &link);
        }
        self.prices[number as usize].0
    }

    #[inline(never)]
    fn add(&mut self, window: &Matched, link: &Link) {
        let model_ns = window.network.anchored_ns(link);
        let changes_ns = End::ALL.map(|end| {
            if self.is_past_ends {
                return 0;
            }
            let change_ns = window.network.hidden_change_ns(end, link);
            if change_ns.abs() > LEAST_DOUBT_NS.max(model_ns / 4) { change_ns } else { 0 }
        });
        let (link, may_be_hidden) = (self.prices.len() as u32, changes_ns != [0; 2]);
        self.prices.push((Price { link, model_ns, may_be_hidden }, changes_ns));
    }

    pub fn link(&self, number: u32) -> Link {
        self.links.items[number as usize]
    }

    pub fn model_ns(&self, link: u32) -> i64 {
        self.prices[link as usize].0.model_ns
    }

    pub fn hidden_change_ns(&self, link: u32, end: End) -> i64 {
        self.prices[link as usize].1[end as usize]
    }

    /// That of a message which lost so many bytes' time to others.
    pub fn queued(&mut self, window: &Matched, alone: Price, queued_bytes: u64) -> Price {
        self.of(window, Link { queued_bytes, ..self.links.items[alone.link as usize] })
    }

    /// For a receive, or a send that may wait for its receive.
    #[inline(always)]
    pub fn terms(&mut self, window: &Matched, half: &Half) -> &Terms {
        let way = 4 + u8::from(matches!(half.role, Role::Recv)) * 2 + u8::from(half.off_node);
        let at = (half.bytes.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize ^ usize::from(way);
        if self.terms[at].bytes != half.bytes || self.terms[at].way != way {
            self.work_out(window, half, (at, way));
        }
        &self.terms[at]
    }

    #[inline(never)]
    fn work_out(&mut self, window: &Matched, half: &Half, (at, way): (usize, u8)) {
        use Certainty::{Certain, Likely, Possible, RuledOut};
        let (kind, of_partner, of_own) = match window.message_link(half, Op::Wait) {
            None => (LinkKind::Rendezvous, Possible, Possible),
            Some((link, _, pulls)) => (
                link.kind,
                if window.doubts_handshake(half) { Likely } else { Certain },
                if pulls { Certain } else { RuledOut },
            ),
        };
        let of_move = match window.awaits_move(half) {
            true if window.surely_awaits_move(half) => of_partner,
            true => Likely,
            false if window.may_await_move(half) => Possible,
            false => RuledOut,
        };
        let certainties = [of_partner, of_own, of_move];
        (self.terms[at].bytes, self.terms[at].way) = (half.bytes, way);
        self.terms[at].certainties = certainties;
        for (edge, kind) in [kind, LinkKind::Pull, LinkKind::Progress].into_iter().enumerate() {
            if certainties[edge] != RuledOut {
                self.terms[at].prices[edge] = self.of(window, half.link(kind));
            }
        }
    }

    pub fn into_links(self) -> Vec<Link> {
        self.links.items
    }
}
