//! "This chain carried it": each entry is a call of the run, and each hop a message or collective.

use std::ops::RangeInclusive;

use serde_json::Value;

use super::links::{Role, meetings};
use super::rows::Row;
use super::{Checker, Claim};
use crate::json::{int, list, number};

impl Checker<'_> {
    pub(super) fn chain(&mut self, why: &Value) {
        let chain = list(&why["chain"]);
        for entry in chain {
            self.event(entry);
        }
        for pair in chain.windows(2) {
            self.hop(&pair[0], &pair[1]);
        }
        let origins: Vec<_> = chain.iter().filter(|entry| entry["is_origin"] == true).collect();
        let is_whole = chain.len() as i64 == int(&why["chain_length"]) && !chain.is_empty();
        if is_whole && why["origin"].is_object() {
            let mut stalled =
                list(&why["origin"]["companion_ranks"]).iter().chain([&why["origin"]["rank"]]);
            let ends_there = origins.len() == 1 && stalled.any(|rank| origins[0]["rank"] == *rank);
            self.hold(Claim::Hop, ends_there, || "the chain does not end at the origin".into());
        }
    }

    /// The rows that an entry or origin stands for: one, or the polls and pauses of a loop.
    fn rows_of(&self, entry: &Value) -> Option<RangeInclusive<usize>> {
        let (rows, first) = (self.rows.of(number(&entry["rank"])), int(&entry["event"]) as usize);
        let is_within = |at: &usize| *at == first || rows[*at].end_ns <= int(&entry["end_ns"]);
        Some(first..=(first..rows.len()).take_while(is_within).last()?)
    }

    /// The entry's times lie in its event, or in the gap before that.
    pub(super) fn event(&mut self, entry: &Value) {
        let (rank, event) = (number(&entry["rank"]), int(&entry["event"]));
        let Some(span) = self.rows_of(entry) else {
            return self.reject(Claim::Event, format!("rank {rank} has no event {event}"));
        };
        let rows = self.rows.of(rank);
        let (first, last) = (&rows[*span.start()], &rows[*span.end()]);
        let (start_ns, end_ns) = (int(&entry["start_ns"]), int(&entry["end_ns"]));
        let names = |row: &Row| entry["op"] == self.rows.text(row.op);
        // A mark of no length stands for time off the processor in the call before it.
        let is_timed = |row: &&Row| row.length_ns() > 0;
        let call = rows[..*span.start()].iter().rfind(is_timed).filter(|_| first.length_ns() == 0);
        let earliest_ns = call.map_or(first.start_ns - first.gap_ns, |call| call.start_ns);
        let is_there = (earliest_ns..=first.end_ns).contains(&start_ns)
            && (start_ns..=last.end_ns).contains(&end_ns)
            && entry["step"].as_u64() == first.step.map(u64::from)
            && (entry["op"] == "compute" || rows[span].iter().any(names));
        let (op, times) = (self.rows.text(first.op).to_owned(), first.start_ns..last.end_ns);
        let step = first.step;
        self.hold(Claim::Event, is_there, || {
            format!("event {event} of rank {rank} is {op} at {times:?} in step {step:?}: {entry}")
        });
    }

    fn hop(&mut self, waiter: &Value, holder: &Value) {
        let (rank, partner) = (number(&waiter["rank"]), number(&holder["rank"]));
        let Some(calls) = self.rows_of(waiter) else { return };
        let (kind, released_ns) =
            (waiter["wait"].as_str().unwrap_or(""), int(&holder["released_ns"]));
        let (start_ns, end_ns) = (int(&waiter["start_ns"]), int(&waiter["end_ns"]));
        let met = meetings(&self.rows, rank, calls, partner);
        let theirs = self.rows.of(partner);
        let posted = |role| {
            let fitting = met.iter().filter(move |it| it.role == role);
            fitting.map(|it| theirs[it.partner_row].start_ns)
        };
        let is_a_call =
            theirs.iter().any(|row| row.start_ns == released_ns && !self.rows.is_compute(row));
        let is_linked = match kind {
            // The partner's side may move only in a later call, and a call that waits for several
            // of its messages may be released by any of them.
            "late_sender" => {
                let is_posted = met.iter().any(|it| theirs[it.partner_row].start_ns <= released_ns);
                is_a_call
                    && is_posted
                    && posted(Role::Receive).chain(posted(Role::Probe)).any(|ns| ns >= start_ns)
            }
            "late_receiver" => is_a_call && posted(Role::Send).any(|ns| ns <= released_ns),
            "collective" | "collective_relay" => {
                posted(Role::Collective).any(|ns| ns == released_ns)
            }
            "full_buffers" | "no_progress" | "transfer" => is_a_call && !met.is_empty(),
            // It claims no dependency, but only that the two overlapped.
            _ => kind == "unlinked",
        };
        let hop = || format!("ranks {rank} and {partner}");
        self.hold(Claim::Hop, is_linked, || format!("{} have no {kind}: {waiter} {holder}", hop()));
        let is_in_order = int(&holder["start_ns"]) <= released_ns && released_ns <= end_ns;
        let waited_ns = int(&waiter["waited_ns"]);
        // A call that waits for a message on its way does so to its end.
        let until_ns = if kind == "transfer" { end_ns } else { released_ns };
        let is_timed = kind == "unlinked" || is_in_order && waited_ns == until_ns - start_ns;
        self.hold(Claim::Hop, is_timed, || {
            format!("{} are out of order: {waiter} {holder}", hop())
        });
    }
}
