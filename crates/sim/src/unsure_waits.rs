//! Widens the range of a prediction by the waits that may be for a file or for messages, and by the
//! pauses that may be work or a wait for a file.
//!
//! A replay takes each such wait for one of the two. Under the other reading it changes by another
//! factor, and no chain of waits holds more of them than all ranks do, nor more than the run's length.

use ripplecast_trace::Nanos;
use ripplecast_trace::file_waits::may_hide_files;

use crate::model::Rule;
use crate::scenario::changes::Change;
use crate::scenario::limits;
use crate::{Costs, Model};

/// What they leave open of one variant.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UnsureWaits {
    /// The most of their recorded time that a chain of waits can hold.
    chain_ns: f64,
    /// By what share of that time two readings can differ.
    spread: f64,
    /// The least and the most that the variant can make of any recorded time, as factors.
    bounds: [f64; 2],
    /// The most that it adds besides.
    delays_ns: f64,
    /// Whether they are pauses between tests. A figure has them already, as far as it exceeds the low end.
    are_pauses: bool,
}

impl UnsureWaits {
    /// Each kind that the trace has, unless the replays of the variant's range cover both readings.
    pub fn of(model: &Model, variant: usize) -> impl Iterator<Item = Self> {
        let (plan, own) = (model.plan(), &model.variants[variant]);
        let network = own.network_factors;
        let (mut factors, mut bounds) = match network {
            Some(factors @ [least, _]) => (factors, [least, f64::INFINITY]),
            None => ([1.; 2], [1.; 2]),
        };
        let scale = |all: &mut [f64; 2], own: [f64; 2]| *all = [all[0] * own[0], all[1] * own[1]];
        let is_of_calls =
            |rule: &Rule| matches!(rule.change, Change::SlowComm { .. } | Change::SlowIo { .. });
        let mut of_files = [1.; 2];
        for rule in &own.rules {
            if let Change::SlowIo { .. } = rule.change {
                scale(&mut of_files, rule.factors());
            }
            match rule.change {
                Change::Delay { .. } => {}
                Change::Jitter { .. } => bounds[1] = f64::INFINITY,
                _ if limits::slow_down(rule).is_some() => scale(&mut bounds, rule.factors()),
                _ => bounds = [0., f64::INFINITY],
            }
            if is_of_calls(rule) {
                scale(&mut factors, rule.factors());
            }
        }
        // A file that ends last hides a later message, for as long as the wait. Only the ends of a file call show that.
        let may_hide = (network.is_some() || !own.rules.iter().all(is_of_calls))
            && plan.unmodelled.iter().any(|what| may_hide_files(what));
        let spread = (factors[1] - factors[0]).max(if may_hide { 1. } else { 0. });
        let pauses = (plan.file_pauses_ns, of_files[1] - of_files[0], true);
        let kinds = [(plan.unsure_waits_ns, spread, false), pauses];
        let is_open = move |&(ns, spread, _): &(u64, f64, bool)| {
            ns > 0 && spread > 0. && model.costs() == Costs::Anchored
        };
        kinds.into_iter().filter(is_open).map(move |(ns, spread, are_pauses)| {
            let delays_ns = limits::delays_ns(plan, own) * limits::slowest(own.rules.iter());
            let chain_ns = model.touched_ns().min(ns as f64);
            Self { chain_ns, spread, bounds, delays_ns, are_pauses }
        })
    }

    /// Widens the ends around a figure, which is the mean of so many `parts` and lies so far `above_low` end.
    pub fn widen(
        &self,
        [low, high]: [Nanos; 2],
        above_low: Nanos,
        (recorded, parts): (Nanos, f64),
    ) -> [Nanos; 2] {
        let counted = if self.are_pauses { above_low } else { Nanos::ZERO };
        let recorded_ns = recorded.0 as f64;
        let margin_ns = self.spread * (self.chain_ns / parts.max(1.)).min(recorded_ns);
        let least_ns = (low.0 as f64 - margin_ns).max(recorded_ns * self.bounds[0]);
        let most_ns = recorded_ns * self.bounds[1] + self.delays_ns / parts.max(1.);
        let most_ns = ((high - counted).0 as f64 + margin_ns).min(most_ns);
        [low.min(Nanos(least_ns as i64)), high.max(Nanos(most_ns as i64))]
    }
}
