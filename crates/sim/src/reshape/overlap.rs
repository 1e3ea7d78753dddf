//! `--overlap`: the selected calls do not block, and are waited for after the compute that follows them.
//!
//! Each call stays where it was, and an added wait takes its edges and its residual. With a share under
//! 100%, that share of each block and gap stays before the waits, and the rest comes after them.

use ripplecast_tile::remap::Length;
use ripplecast_tile::{Edit, End, LinkKind};
use ripplecast_trace::Op;

use super::counts::{Progress, Standing};
use super::editor::{Editor, Findings, Nodes, Place};
use super::entry::{Edge, Entry, Node, Origin, Vertex};
use crate::scenario::reshaping::CallChange;

/// What a rank has started, and not yet waited for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Started {
    pub progress: Progress,
    /// That of the exchange.
    clause: u8,
    /// Whether the exchange has had a compute block since its last call.
    has_worked: bool,
    /// The waits, and the rests of the compute since the first.
    pub later: Vec<Entry>,
}

impl Started {
    pub fn edit(
        &mut self,
        (editor, place): (&Editor, &Place),
        entries: &mut Vec<Entry>,
        (nodes, findings): (&mut Nodes, &mut Findings),
    ) {
        let overlaps = || {
            let all = editor.calls.iter().enumerate();
            all.filter(|(_, calls)| matches!(calls.change, CallChange::Overlap { .. }))
        };
        let Some((first, _)) = overlaps().next() else { return };
        for mut entry in std::mem::replace(entries, Vec::with_capacity(entries.len() + 16)) {
            let calls = &editor.calls[usize::from(self.clause).max(first)];
            let CallChange::Overlap { share } = calls.change else { unreachable!("it overlaps") };
            let (action, phase) = (&*entry.action, entry.phase);
            let selecting =
                overlaps().find(|it| it.1.selects(place.rank, action, place.phase(phase)));
            let standing = match entry.edit {
                Edit::Dropped | Edit::Postponed => Standing::NoCall,
                _ => self.progress.take(calls, (action, phase), selecting.is_some()),
            };
            if !self.later.is_empty() && standing != Standing::Continues {
                self.divide(&mut entry, share, entries);
            }
            if standing.is_selected() {
                if let Some((clause, _)) = selecting {
                    findings.selected |= 1 << clause;
                    self.clause =
                        if standing == Standing::Continues { self.clause } else { clause as u8 };
                }
                self.start((editor, place), &mut entry, (nodes, findings));
            }
            self.has_worked = (self.has_worked || entry.action.op == Op::Compute)
                && !(standing.is_selected() && entry.action.has_residual())
                && self.progress != Progress::Outside;
            if self.later.is_empty() && self.progress == Progress::Outside {
                self.clause = 0;
            }
            let is_empty = entry.edit == Edit::Added && standing.is_selected();
            entries.extend((!is_empty).then_some(entry));
        }
        if let Some(phase) = place.last_phase {
            self.wait(phase, entries);
        }
    }

    /// Takes an entry that follows the exchange. If it is a call, the waits come first.
    fn divide(&mut self, entry: &mut Entry, share: u32, entries: &mut Vec<Entry>) {
        let (region, phase) = (entry.action.region, entry.phase);
        let [gap, rest_of_gap] = entry.gap.split(share);
        if entry.is_call() {
            if !gap.is_nothing() {
                entries.push(Entry { gap, ..Entry::added(Op::Compute, region, phase) });
                entry.gap = rest_of_gap;
            }
            return self.wait(phase, entries);
        }
        let [residual, rest] = match entry.action.op {
            Op::Compute => entry.residual.split(share),
            _ => [entry.residual, Length::ZERO],
        };
        (entry.gap, entry.residual) = (gap, residual);
        if !rest_of_gap.is_nothing() || !rest.is_nothing() {
            let compute = Entry::added(Op::Compute, region, 0);
            self.later.push(Entry { gap: rest_of_gap, residual: rest, ..compute });
        }
    }

    fn wait(&mut self, phase: i32, entries: &mut Vec<Entry>) {
        self.later.sort_by_key(|entry| entry.action.op == Op::Compute);
        entries.extend(self.later.drain(..).map(|entry| Entry { phase, ..entry }));
    }

    /// Moves a call's edges and its residual to a wait.
    fn start(
        &mut self,
        (editor, place): (&Editor, &Place),
        entry: &mut Entry,
        (nodes, findings): (&mut Nodes, &mut Findings),
    ) {
        // The opening piece of a divided call cannot tell whether it will wait.
        entry.edit = match entry.edit {
            same if entry.edges.is_empty() && entry.action.has_residual() => same,
            Edit::Merged => Edit::MergedAndStarted,
            Edit::None => Edit::Started,
            other => other,
        };
        if entry.edges.is_empty() {
            return;
        }
        let region = entry.action.region;
        let (mut edges, mut residual) = (
            std::mem::take(&mut entry.edges),
            std::mem::replace(&mut entry.residual, Length::ZERO),
        );
        // A collective's own time is its rounds, which go on without the rank as far as its edges do.
        // So may that of any other call be what its transfers took beyond the fit.
        let is_collective = matches!(entry.action.op, Op::Collective(_));
        findings.has_ends[End::Low as usize] |= !is_collective;
        if is_collective || editor.end == Some(End::Low) {
            let work = std::mem::replace(&mut residual, Length::ZERO);
            edges.iter_mut().for_each(|edge| edge.cost.work = work);
        }
        let needs_rank = |edge: &&Edge| editor.prices.may_need_its_rank(&edge.link);
        let needy = Vec::from_iter(edges.iter().filter(needs_rank).copied());
        let is_seen = edges.iter().any(|edge| edge.link.kind == LinkKind::Progress);
        findings.has_ends[End::High as usize] |= !needy.is_empty() && !is_seen;
        findings.has_ends[End::Low as usize] |= !needy.is_empty() && is_seen;
        let mut posts = [None; 2];
        let waits_for_rank =
            !needy.is_empty() && editor.end.map_or(is_seen, |end| end == End::High);
        let was_hidden = self.has_worked && matches!(entry.action.op, Op::Wait | Op::Test);
        if waits_for_rank && was_hidden && !is_seen && entry.edit != Edit::Added {
            // The recording hid some of these transfers already. At worst they gain nothing more.
            edges.retain(|edge| !needs_rank(&edge));
            entry.edges = needy;
            if edges.is_empty() {
                entry.residual = residual;
                return;
            }
        } else if waits_for_rank {
            // All of an exchange's transfers move from its first wait on.
            let id = self.later.iter().find_map(|it| it.posts[0]).unwrap_or_else(|| {
                *posts[0].insert(nodes.add(Vertex::new(Origin::Post, place.rank, region)).id)
            });
            let from = Node { shard: nodes.shard, id };
            edges.extend(needy.into_iter().map(|mut edge| {
                edge.link.kind =
                    if edge.link.is_collective() { edge.link.kind } else { LinkKind::Pull };
                Edge { from, ..edge }
            }));
        }
        self.later.push(Entry { residual, posts, edges, ..Entry::added(Op::Wait, region, 0) });
    }
}
