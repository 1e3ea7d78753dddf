//! `--overlap`: the selected calls do not block, and are waited for after the compute that follows them.
//!
//! Each call stays where it was, and an added wait takes its edges and its residual. With a share under
//! 100%, that share of each block and gap stays before the waits, and the rest comes after them. Each added
//! entry is labelled with the event whose time it has.

use ripplecast_tile::remap::Share;
use ripplecast_tile::{Action, Edit, End, Label, LinkKind, RegionId, Tile};
use ripplecast_trace::Op;

use super::counts::Progress;
use super::editor::{Editor, Findings, Nodes, Place};
use super::entry::{Actions, Edge, Entry, Node, Origin, Post, Posts, Vertex, is_call};
use super::polls::FailedPoll;
use crate::exchange::{Cue, Standing};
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
    /// Whether the waits have been put off past the post of a later exchange's receive.
    has_passed: bool,
    /// The waits, and the rests of the compute since the first.
    pub later: Vec<Later>,
    /// While there are any: the events that have ended since the first, the phase of the last entry, and the region of the last call.
    events: u32,
    pub phase: i32,
    region: RegionId,
    /// The share of the compute from here on, if an earlier step has had more than its own.
    share_left: Option<u32>,
}

/// An entry that comes before the rank's next call.
#[derive(Clone, Debug, Hash)]
pub(super) struct Later {
    pub entry: Entry,
    /// [`Started::events`] before its own event, unless it is no event's.
    events: Option<u32>,
}

impl Started {
    /// `tile` is the recorded one.
    pub fn edit(
        &mut self,
        (editor, place): (&Editor, &Place),
        (entries, actions, tile): (&mut Vec<Entry>, &mut Actions, &Tile),
        (nodes, findings): (&mut Nodes, &mut Findings),
    ) {
        let overlaps = || {
            let all = editor.calls.iter().enumerate();
            all.filter(|(_, calls)| matches!(calls.change, CallChange::Overlap { .. }))
        };
        let Some((first, _)) = overlaps().next() else { return };
        let setting = |clause: u8| match &editor.calls[usize::from(clause).max(first)] {
            calls if let CallChange::Overlap { share, moves_meanwhile } = calls.change => {
                (calls, share, moves_meanwhile)
            }
            _ => unreachable!("it overlaps"),
        };
        for mut entry in std::mem::replace(entries, Vec::with_capacity(entries.len() + 4)) {
            let ((calls, share, _), mut action, phase) =
                (setting(self.clause), actions[&entry], entry.phase);
            // At the high end, an instant is work that needs the data.
            action.is_instant = action.is_instant
                && !action.is_work
                && self.progress.exchange.lasts()
                && findings.choose(editor.end, |end| end != Some(End::High));
            let is_compute = action.op == Op::Compute;
            let mut all = overlaps()
                .filter(|it| !is_compute && it.1.selects(place.rank, &action, place.phase(phase)));
            let selecting = all.next();
            let (cue, before) =
                (calls.cue((&action, tile), selecting.is_some()), self.progress.exchange);
            let standing = match entry.edit {
                Edit::Dropped | Edit::Postponed => Standing::NoCall,
                Edit::Added => self.progress.take_closing(cue, phase),
                _ => self.progress.take(cue, phase),
            };
            let exchange = self.progress.exchange;
            self.poll.take((&mut entry, &action), exchange.is_pending(), findings);
            let is_waiting = !self.later.is_empty();
            // A receive that is posted again at once needs none of the data.
            let passes = is_waiting
                && matches!(cue, Cue::Post { sends: 0, awaited: 1.., .. })
                && before.is_fresh()
                && phase == self.phase
                && (self.has_passed || standing == Standing::Begins)
                || self.has_passed && cue == Cue::Rest;
            self.has_passed |= passes;
            // At the low end, the work between such waits only unpacks.
            let consumes = is_waiting
                && before.consumes(cue)
                && findings.choose(editor.end, |end| end != Some(End::Low));
            let is_within = !self.has_passed
                && !consumes
                && match standing {
                    Standing::NoCall => {
                        exchange.is_pending()
                            && (action.is_within_exchange && !action.is_work
                                || action.is_instant
                                || exchange.is_in_flight())
                    }
                    _ => standing == Standing::Continues,
                };
            if !self.later.is_empty() && phase != self.phase && !is_within {
                self.end_step((editor, share), (entries, actions));
            }
            if !self.later.is_empty() && !is_within {
                let share = self.share_left.unwrap_or(share);
                self.divide((&mut entry, passes), share, (entries, actions));
            }
            if let Some((clause, _)) = selecting.filter(|_| standing.is_selected()) {
                findings.selected |= 1 << clause;
                all.for_each(|(other, _)| findings.preceded |= 1 << other);
                self.clause =
                    if standing == Standing::Continues { self.clause } else { clause as u8 };
            }
            let (_, share, moves_meanwhile) = setting(self.clause);
            // With no work before its waits, an exchange whose calls do not block is what it was.
            let is_started = standing.is_selected()
                && (share > 0 || blocks(action.op) || !self.later.is_empty());
            if is_started {
                entry.start = Some(moves_meanwhile);
                self.start((editor, place), (&mut entry, actions), (nodes, findings));
            }
            self.has_worked = (self.has_worked || is_compute)
                && !(standing.is_selected() && action.has_residual())
                && exchange.lasts();
            if !self.later.is_empty() {
                (self.events, self.phase) = (self.events.saturating_add(action.events), phase);
                self.region = if is_call(action.op) { action.region } else { self.region };
            } else if !exchange.lasts() {
                self.clause = 0;
            }
            entries.extend((!is_started || entry.edit != Edit::Added).then_some(entry));
        }
        if let Some(phase) = place.last_phase {
            self.wait(phase, (entries, actions));
        }
    }

    /// Keeps the rests of a step's compute in that step. The share is of all the compute up to the next call, so the
    /// waits go where that share usually ends: in this step, or in the next.
    fn end_step(
        &mut self,
        (editor, share): (&Editor, u32),
        (entries, actions): (&mut Vec<Entry>, &mut Actions),
    ) {
        let is_rest = |it: &Later, actions: &Actions| actions[&it.entry].op == Op::Compute;
        let of_whole = |part: u32, whole: u32| {
            (u64::from(part) * u64::from(Share::MILLION)).checked_div(whole.into()).unwrap_or(0)
                as u32
        };
        let usual = editor.step_ends.get(self.region.index()).copied().flatten();
        match if share == 0 { Some(0) } else { usual.filter(|_| self.share_left.is_none()) } {
            Some(own) if share <= own && share < Share::MILLION => {
                for at in 0..self.later.len() {
                    if is_rest(&self.later[at], actions) {
                        let (mut part, rest) = (self.later[at].clone(), &mut self.later[at].entry);
                        [part.entry.gap, rest.gap] = rest.gap.split_rest(of_whole(share, own));
                        [part.entry.residual, rest.residual] =
                            rest.residual.split_rest(of_whole(share, own));
                        if !part.entry.gap.is_nothing() || !part.entry.residual.is_nothing() {
                            entries.push(self.labelled(part, self.phase, actions));
                        }
                    }
                }
                self.wait(self.phase, (entries, actions));
            }
            Some(own) if share < Share::MILLION => {
                for rest in Vec::from_iter(self.later.extract_if(.., |it| is_rest(it, actions))) {
                    entries.push(self.labelled(rest, self.phase, actions));
                }
                self.share_left = Some(of_whole(share - own, Share::MILLION - own));
            }
            _ => {}
        }
    }

    /// Takes an entry that follows the exchange. If it is a call, the waits come first, unless it `passes` them.
    fn divide(
        &mut self,
        (entry, passes): (&mut Entry, bool),
        share: u32,
        (entries, actions): (&mut Vec<Entry>, &mut Actions),
    ) {
        let (Action { op, region, .. }, Entry { phase, source, .. }) = (actions[entry], &*entry);
        let (phase, source, [gap, rest_of_gap]) = (*phase, *source, entry.gap.split(share));
        if actions.is_call(entry) && !passes {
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
            self.put_off(Entry { source, gap: rest_of_gap, residual: rest, ..compute }, true);
        }
    }

    fn put_off(&mut self, entry: Entry, has_event: bool) {
        self.later.push(Later { entry, events: has_event.then_some(self.events) });
    }

    fn labelled(&self, Later { entry, events }: Later, phase: i32, actions: &mut Actions) -> Entry {
        let label = Label { back: events.map_or(0, |own| self.events - own), ..Label::default() };
        Entry { phase, action: actions.0.number(&Action { label, ..actions[&entry] }), ..entry }
    }

    fn wait(&mut self, phase: i32, (entries, actions): (&mut Vec<Entry>, &mut Actions)) {
        self.later.sort_by_key(|it| actions[&it.entry].op == Op::Compute);
        let mut later = std::mem::take(&mut self.later);
        entries.extend(later.drain(..).map(|own| self.labelled(own, phase, actions)));
        (self.later, self.events, self.phase) = (later, 0, 0);
        (self.region, self.share_left, self.has_passed) = Default::default();
    }

    /// Moves a call's edges and its residual to a wait.
    fn start(
        &mut self,
        (editor, place): (&Editor, &Place),
        (entry, actions): (&mut Entry, &mut Actions),
        (nodes, findings): (&mut Nodes, &mut Findings),
    ) {
        let (action, mut edges, moves_meanwhile) =
            (actions[entry], entry.edges.take(), entry.start.flatten());
        let is_unattended = |end| moves_meanwhile.unwrap_or(end == Some(End::Low));
        edges.retain(|edge| {
            edge.link.kind != LinkKind::Progress || !findings.choose(editor.end, is_unattended)
        });
        // A wait that ends a file request too keeps the file's time.
        let is_of_file = action.op.is_file_call();
        entry.edges =
            Vec::from_iter(edges.extract_if(.., |it| it.link.kind == LinkKind::File)).into();
        let stand_ins = Vec::from_iter(edges.extract_if(.., |it| it.is_stand_in));
        if !stand_ins.is_empty() {
            let wait = actions.added(Op::Wait, action.region, 0);
            self.put_off(Entry { edges: stand_ins.into(), ..wait }, false);
        }
        // The opening piece of a divided call cannot tell whether it will wait.
        entry.edit = match entry.edit {
            same if edges.is_empty() && action.has_residual() => same,
            Edit::Merged => Edit::MergedAndStarted,
            Edit::None => Edit::Started,
            other => other,
        };
        if edges.is_empty() {
            // An inner rank of a tree may have waited too briefly for an edge.
            if matches!(action.op, Op::Collective(_)) {
                entry.residual = entry.residual.except_at(End::Low);
                findings.has_ends[End::Low as usize] = true;
            }
            return;
        }
        let mut residual = if is_of_file {
            Share::NONE
        } else {
            std::mem::replace(&mut entry.residual, Share::NONE)
        };
        // A collective's own time is its rounds, which go on without the rank as far as its edges do.
        // So may that of any other call be what its transfers took beyond the fit.
        let is_collective = matches!(action.op, Op::Collective(_));
        findings.has_ends[End::Low as usize] |= !is_collective;
        let work;
        (work, residual) = match is_collective {
            true => (residual, Share::NONE),
            false => (residual.only_at(End::Low), residual.except_at(End::Low)),
        };
        edges.iter_mut().for_each(|edge| edge.cost.work = (entry.source, work));
        let is_seen = edges.iter().any(|edge| edge.link.kind == LinkKind::Progress);
        // After work, a wait has such transfers in its residual already.
        let was_after_work =
            self.has_worked && matches!(action.op, Op::Wait | Op::Test) && !is_seen;
        let needs_rank = |edge: &&Edge| {
            let needs_calls = |end| editor.needs_calls(&edge.link, moves_meanwhile.is_some(), end);
            !matches!(edge.link.kind, LinkKind::Synchronous | LinkKind::Relay(_))
                && (moves_meanwhile != Some(true) && !was_after_work)
                && findings.choose(editor.end, needs_calls)
        };
        let (needy, mut posts) =
            (Vec::from_iter(edges.iter().filter(needs_rank).copied()), Posts::NONE);
        if !needy.is_empty() {
            // All of an exchange's transfers move from its first wait on.
            let first = self.later.iter().find_map(|it| it.entry.posts.get(Post::Own));
            let id = first.unwrap_or_else(|| {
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
        let (source, wait) = (entry.source, actions.added(Op::Wait, action.region, 0));
        let has_event = entry.edit != Edit::Added && !is_of_file;
        self.put_off(Entry { source, residual, posts, edges: edges.into(), ..wait }, has_event);
    }
}

fn blocks(op: Op) -> bool {
    matches!(op, Op::Send | Op::Ssend | Op::Recv | Op::Sendrecv | Op::Probe | Op::Collective(_))
}
