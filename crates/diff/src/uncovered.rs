//! Tells calls that are longer because transfers are, from those that other changes have lengthened.

use ripplecast_wire::DiffCause;

use crate::change::Change;
use crate::flights::{Flights, Shown};
use crate::plan::Price;
use crate::summary::TraceSummary;

/// Transfers are cleared if they grew by under one part in so many of what the calls did.
const CLEAR_PARTS: f64 = 4.;

/// How calls can take longer though no flight is slower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Uncovered {
    /// The library takes longer on all ranks, or less work lies beside the transfers.
    Calls,
    /// The program no longer puts its work beside them, or that work is shorter.
    Overlap,
    /// The same where ranks poll, so that any change of work can move their polls too.
    PolledOverlap,
    /// Other ranks enter a collective last, whose data has a longer way.
    LastEntry,
    /// Ranks come to their calls in another order.
    Order,
    /// The same where they poll, so that they may also notice a message a whole pause later.
    PolledOrder,
}

impl Uncovered {
    /// Takes a change of calls, and for each run its flights against the other's. None if slower flights may account
    /// for much of it.
    pub fn of(change: &Change, runs: &[TraceSummary; 2], flights: &[Flights; 2]) -> Option<Self> {
        let slower = change.slower_run();
        let (run, mut proven_ns, mut kinds) = (&runs[slower], 0., Vec::new());
        let is_of_few = |ranks: usize| 2 * change.slower_ranks(slower).len() <= ranks;
        for key @ (region, _) in change.sizes_ns.keys() {
            let (shown, series) = (flights[slower].shown(region)?, run.series(key)?);
            let calls = series.ranks.iter().map(|time| time.pieces).max()?;
            proven_ns += shown.added_ns as f64 * calls as f64 + shown.spells_ns as f64;
            kinds.push(match shown {
                Shown { is_polled: true, was_hidden: true, .. } => Self::PolledOverlap,
                Shown { is_polled: true, .. } => Self::PolledOrder,
                _ if shown.was_hidden || series.is_reordered => Self::Overlap,
                _ if !is_of_few(series.ranks.len()) => Self::Calls,
                Shown { has_later_collective: true, .. } => Self::LastEntry,
                _ => Self::Order,
            });
        }
        let is_cleared = CLEAR_PARTS * proven_ns < change.size_ns() * run.step_count();
        kinds.into_iter().min().filter(|_| is_cleared && !flights[slower].are_most_slower())
    }

    /// Whether another change, with this price, can have brought it about.
    fn may_follow(self, own: Price, other: &Change, price: Price) -> bool {
        let is_uneven =
            matches!(other.label.cause, DiffCause::Nodes | DiffCause::Imbalance | DiffCause::Noise);
        let is_work =
            is_uneven || matches!(other.label.cause, DiffCause::Compute | DiffCause::Iterations);
        match self {
            Self::Calls => false,
            Self::Overlap => is_work && own.step_ns * price.step_ns < 0.,
            Self::LastEntry => is_uneven,
            Self::Order | Self::PolledOrder | Self::PolledOverlap => is_work,
        }
    }
}

/// Gives the price of uncovered transfers to the changes of work that uncovered them. Work that moves by some time
/// uncovers no more than that time, so a larger price stays their own.
pub fn give_to_causes(changes: &[Change], prices: &mut [Price]) {
    for (at, change) in changes.iter().enumerate() {
        let (Some(uncovered), own) = (change.uncovered, prices[at]) else { continue };
        let causes = changes.iter().zip(prices.iter_mut());
        let causes = Vec::from_iter(
            causes.filter(|(other, price)| uncovered.may_follow(own, other, **price)),
        );
        let all_ns = causes.iter().map(|(_, price)| price.step_ns.abs()).sum::<f64>();
        if own.step_ns.abs() < all_ns {
            for (_, price) in causes {
                price.step_ns += own.step_ns * price.step_ns.abs() / all_ns;
            }
            prices[at] = Price { passed_on_ns: own.step_ns, ..Price::default() };
        }
    }
}

/// For a change of polled calls: the calls that wait, such as barriers, that only one run has so many of. However
/// little those take, they move the ranks against the pauses between their polls.
pub fn reordered_by<'a>(change: &Change, all: &'a [Change]) -> Option<&'a Change> {
    (change.uncovered == Some(Uncovered::PolledOrder)).then_some(())?;
    let waiting = all
        .iter()
        .filter(|other| other.label.cause == DiffCause::Iterations && other.unreplayed_ns != 0.);
    waiting.max_by(|a, b| a.unreplayed_ns.abs().total_cmp(&b.unreplayed_ns.abs()))
}
