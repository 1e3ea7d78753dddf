//! `--overlap`: the selected calls do not block, and are waited for after the compute that follows them.
//!
//! Each call stays where it was, and an added wait takes its edges and its residual. With a share under
//! 100%, that share of each block and gap stays before the waits, and the rest comes after them.

use ripplecast_tile::remap::Share;
use ripplecast_tile::{Action, Edit, End, LinkKind};
use ripplecast_trace::Op;

use super::counts::{Progress, Standing};
use super::editor::{Editor, Findings, Nodes, Place};
use super::entry::{Actions, Edge, Entry, Node, Origin, Post, Posts, Vertex};
use super::polls::FailedPoll;
use crate::scenario::reshaping::CallChange;

/// What a rank has started, and not yet waited for.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Started {
    pub progress: Progress,
    /// That of the exchange.
    clause: u8,
    /// Whether the exchange has had a compute block since its last call.
    has_worked: bool,
    poll: FailedPoll,
    /// The waits, and the rests of the compute since the first.
    pub later: Vec<Entry>,
}

impl Started {
    pub fn edit(
        &mut self,
        (editor, place): (&Editor, &Place),
        (entries, actions): (&mut Vec<Entry>, &mut Actions),
        (nodes, findings): (&mut Nodes, &mut Findings),
    ) {
        let overlaps = || {
            let all = editor.calls.iter().enumerate();
            all.filter(|(_, calls)| matches!(calls.change, CallChange::Overlap { .. }))
        };
        let Some((first, _)) = overlaps().next() else { return };
        for mut entry in std::mem::replace(entries, Vec::with_capacity(entries.len() + 4)) {
            let calls = &editor.calls[usize::from(self.clause).max(first)];
            let CallChange::Overlap { share, .. } = calls.change else {
                unreachable!("it overlaps")
            };
            let (action, phase) = (&actions[&entry], entry.phase);
            let (is_compute, has_residual) = (action.op == Op::Compute, action.has_residual());
            let selecting = overlaps()
                .filter(|_| !is_compute)
                .find(|it| it.1.selects(place.rank, action, place.phase(phase)));
            let standing = match entry.edit {
                Edit::Dropped | Edit::Postponed => Standing::NoCall,
                _ => self.progress.take(calls, (action, phase), selecting.is_some()),
            };
            let is_open = !matches!(self.progress, Progress::Outside | Progress::Waited);
            self.poll.take((&mut entry, action), is_open, findings);
            if !self.later.is_empty() && standing != Standing::Continues {
                self.divide(&mut entry, share, (entries, actions));
            }
            if standing.is_selected() {
                if let Some((clause, _)) = selecting {
                    findings.selected |= 1 << clause;
                    self.clause =
                        if standing == Standing::Continues { self.clause } else { clause as u8 };
                }
                self.start((editor, place), (&mut entry, actions), (nodes, findings));
            }
            self.has_worked = (self.has_worked || is_compute)
                && !(standing.is_selected() && has_residual)
                && self.progress != Progress::Outside;
            if self.later.is_empty() && self.progress == Progress::Outside {
                self.clause = 0;
            }
            let is_empty = entry.edit == Edit::Added && standing.is_selected();
            entries.extend((!is_empty).then_some(entry));
        }
        if let Some(phase) = place.last_phase {
            self.wait(phase, (entries, actions));
        }
    }

    /// Takes an entry that follows the exchange. If it is a call, the waits come first.
    fn divide(
        &mut self,
        entry: &mut Entry,
        share: u32,
        (entries, actions): (&mut Vec<Entry>, &mut Actions),
    ) {
        let (Action { op, region, .. }, Entry { phase, source, .. }) = (actions[entry], &*entry);
        let (phase, source, [gap, rest_of_gap]) = (*phase, *source, entry.gap.split(share));
        if actions.is_call(entry) {
            if !gap.is_nothing() {
                entries.push(Entry { source, gap, ..actions.added(Op::Compute, region, phase) });
                entry.gap = rest_of_gap;
            }
            return self.wait(phase, (entries, actions));
        }
        let [residual, rest] = match op {
            Op::Compute => entry.residual.split(share),
            _ => [entry.residual, Share::NONE],
        };
        (entry.gap, entry.residual) = (gap, residual);
        if !rest_of_gap.is_nothing() || !rest.is_nothing() {
            let compute = actions.added(Op::Compute, region, 0);
            self.later.push(Entry { source, gap: rest_of_gap, residual: rest, ..compute });
        }
    }

    fn wait(&mut self, phase: i32, (entries, actions): (&mut Vec<Entry>, &Actions)) {
        self.later.sort_by_key(|entry| actions[entry].op == Op::Compute);
        entries.extend(self.later.drain(..).map(|entry| Entry { phase, ..entry }));
    }

    /// Moves a call's edges and its residual to a wait.
    fn start(
        &mut self,
        (editor, place): (&Editor, &Place),
        (entry, actions): (&mut Entry, &mut Actions),
        (nodes, findings): (&mut Nodes, &mut Findings),
    ) {
        let (action, mut edges) = (actions[entry], entry.edges.take());
        let moves_meanwhile = match editor.calls[usize::from(self.clause)].change {
            CallChange::Overlap { moves_meanwhile, .. } => moves_meanwhile,
            _ => None,
        };
        edges.retain(|edge| moves_meanwhile != Some(true) || edge.link.kind != LinkKind::Progress);
        let stand_ins = Vec::from_iter(edges.extract_if(.., |it| it.is_stand_in));
        if !stand_ins.is_empty() {
            self.later.push(Entry {
                edges: stand_ins.into(),
                ..actions.added(Op::Wait, action.region, 0)
            });
        }
        // The opening piece of a divided call cannot tell whether it will wait.
        entry.edit = match entry.edit {
            same if edges.is_empty() && action.has_residual() => same,
            Edit::Merged => Edit::MergedAndStarted,
            Edit::None => Edit::Started,
            other => other,
        };
        if edges.is_empty() {
            return;
        }
        let (source, mut residual) =
            (entry.source, std::mem::replace(&mut entry.residual, Share::NONE));
        // A collective's own time is its rounds, which go on without the rank as far as its edges do.
        // So may that of any other call be what its transfers took beyond the fit.
        let is_collective = matches!(action.op, Op::Collective(_));
        findings.has_ends[End::Low as usize] |= !is_collective;
        let work;
        (work, residual) = match is_collective {
            true => (residual, Share::NONE),
            false => (residual.only_at(End::Low), residual.except_at(End::Low)),
        };
        edges.iter_mut().for_each(|edge| edge.cost.work = (source, work));
        let needs_rank = |edge: &&Edge| editor.prices.may_need_its_rank(&edge.link);
        let needy = Vec::from_iter(edges.iter().filter(needs_rank).copied());
        let is_seen = edges.iter().any(|edge| edge.link.kind == LinkKind::Progress);
        let mut posts = Posts::NONE;
        let waits_for_rank = !needy.is_empty()
            && findings.choose(editor.end, |end| match moves_meanwhile {
                Some(moves) => !moves,
                None => end.map_or(is_seen, |end| end == End::High),
            });
        let was_hidden = self.has_worked && matches!(action.op, Op::Wait | Op::Test);
        if waits_for_rank && was_hidden && !is_seen && entry.edit != Edit::Added {
            // The recording hid some of these transfers already. At worst they gain nothing more.
            edges.retain(|edge| !needs_rank(&edge));
            entry.edges = needy.into();
            if edges.is_empty() {
                entry.residual = residual;
                return;
            }
        } else if waits_for_rank {
            // All of an exchange's transfers move from its first wait on.
            let id =
                self.later.iter().find_map(|it| it.posts.get(Post::Own)).unwrap_or_else(|| {
                    let id = nodes.add(Vertex::new(Origin::Post, place.rank, action.region)).id;
                    posts.set(Post::Own, Some(id));
                    id
                });
            let from = Node { shard: nodes.shard, id };
            edges.extend(needy.into_iter().map(|mut edge| {
                edge.link.kind =
                    if edge.link.is_collective() { edge.link.kind } else { LinkKind::Pull };
                Edge { from, ..edge }
            }));
        }
        let wait = actions.added(Op::Wait, action.region, 0);
        self.later.push(Entry { source, residual, posts, edges: edges.into(), ..wait });
    }
}
