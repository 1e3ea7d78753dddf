//! Turns a rank's recorded events into those of the changed program, so that its export is a sound trace.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use ripplecast_formats::export::TimelineWriter;
use ripplecast_tile::{Edit, Label};
use ripplecast_trace::{Event, Nanos, Op, Part, PartKind, RankId, RegionKey, Step};

/// No recorded request has such a number.
const FIRST_REQUEST: u64 = 1 << 48;

/// An event with all that a writer is told of it.
pub(super) struct Row {
    pub number: u64,
    pub op: Op,
    pub region: RegionKey,
    pub parts: Vec<Part>,
    pub step: Step,
    pub times: [Nanos; 2],
    /// How long it waited, and for whom.
    pub wait: Option<(Nanos, RankId)>,
    pub edit: Edit,
    pub label: Label,
}

impl Row {
    fn write(&self, writer: &mut dyn TimelineWriter) -> io::Result<()> {
        let Self { op, region, ref parts, step, times: [start, end], .. } = *self;
        writer.skip_to(self.number);
        self.wait.inspect(|&(waited, awaited)| writer.wait(waited, awaited));
        writer.event(Event { op, region, parts, step, start, end })
    }

    /// A call of no length at its start.
    fn before(&self, op: Op, parts: Vec<Part>) -> Self {
        Self { op, parts, times: [self.times[0]; 2], wait: None, ..*self }
    }

    fn is_added_wait(&self) -> bool {
        self.edit == Edit::Added && self.op == Op::Wait
    }

    fn is_merged(&self) -> bool {
        matches!(self.edit, Edit::Merged | Edit::MergedAndStarted)
    }
}

/// The peer of a message, and whether it is sent.
type Way = (RankId, bool);

fn way_of(part: &Part) -> Option<Way> {
    let receives = matches!(part.kind, PartKind::Recv | PartKind::Matched | PartKind::MatchedRecv);
    ((receives || part.kind.sends()) && part.peer != RankId::NONE).then_some((part.peer, !receives))
}

fn ended_by(part: &Part) -> Option<u64> {
    part.request.filter(|_| part.kind.ends_request())
}

/// What a rank has put off under one `--merge`.
#[derive(Default)]
struct Postponed {
    /// By way, a message with the bytes of all.
    messages: BTreeMap<Way, Part>,
    /// The receives that the exchange which is being made has open, by request.
    receives: BTreeMap<u64, Part>,
    /// Until its messages have all joined others: the place of its first call among the held rows.
    first_row: Option<usize>,
}

#[derive(Default)]
pub(super) struct ChangedRank {
    /// The open requests of calls that are not made, with their posts.
    unmade: BTreeMap<u64, Part>,
    /// By clause.
    postponed: BTreeMap<u8, Postponed>,
    /// What the next added wait ends, by request.
    awaited: BTreeMap<u64, Part>,
    /// The requests that have another number, since the job used theirs again before that wait.
    renumbered: BTreeMap<u64, u64>,
    requests: u64,
    /// The messages whose matched probes an overlap has left out. Plain receives take them.
    unprobed: BTreeSet<u64>,
    /// Rows before which calls may yet be added, or an added wait that may go on.
    held: Vec<Row>,
}

impl ChangedRank {
    pub fn take(&mut self, mut row: Row, writer: &mut dyn TimelineWriter) -> io::Result<()> {
        if let Some(last) =
            self.held.last_mut().filter(|it| it.is_added_wait() && row.is_added_wait())
        {
            let waited = [last.wait, row.wait].into_iter().flatten();
            (last.times[1], last.wait) = (row.times[1], waited.reduce(|a, b| (a.0 + b.0, b.1)));
            return Ok(());
        }
        if row.label.begins {
            self.send_unjoined(row.label.clause);
        }
        if self.postponed.values().all(|own| own.first_row.is_none()) {
            self.held.drain(..).try_for_each(|row| row.write(writer))?;
        }
        self.renumber(&mut row.parts);
        if matches!(row.edit, Edit::Dropped | Edit::Postponed) {
            self.leave_out(row);
            return Ok(());
        }
        for part in row.parts.iter_mut().filter(|part| part.kind == PartKind::MatchedRecv) {
            if part.request.is_some_and(|message| self.unprobed.remove(&message)) {
                part.kind = PartKind::Recv;
            }
        }
        let had_parts = !row.parts.is_empty();
        let ended_early = if row.is_merged() { self.join(&mut row) } else { Vec::new() };
        row.parts.retain(|part| ended_by(part).is_none_or(|it| self.unmade.remove(&it).is_none()));
        self.unmade.extend(ended_early);
        if row.is_added_wait() {
            self.send_all_unjoined();
            row.parts = std::mem::take(&mut self.awaited).into_values().collect();
        } else if matches!(row.edit, Edit::Started | Edit::MergedAndStarted) {
            self.start(&mut row);
            if row.parts.is_empty() && !row.op.is_file_call() && !row.label.begins {
                return Ok(());
            }
        }
        // Messages that join no others set out with the first call, so that stays.
        if !had_parts || !row.parts.is_empty() || row.op.is_file_call() || row.label.begins {
            self.held.push(row);
        }
        Ok(())
    }

    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    /// Writes what it holds.
    pub fn finish(&mut self, writer: &mut dyn TimelineWriter) -> io::Result<()> {
        self.send_all_unjoined();
        self.held.drain(..).try_for_each(|row| row.write(writer))
    }

    fn renumber(&mut self, parts: &mut [Part]) {
        for part in parts {
            let Some(request) = part.request else { continue };
            if part.kind.ends_request() {
                part.request = self.renumbered.remove(&request).or(part.request);
                continue;
            }
            if self.awaited.contains_key(&request) && !self.renumbered.contains_key(&request) {
                let other = self.request();
                self.renumbered.insert(request, other);
            }
            part.request = self.renumbered.get(&request).copied().or(part.request);
        }
    }

    fn leave_out(&mut self, row: Row) {
        for part in row.parts {
            if let Some(way) = way_of(&part).filter(|_| row.edit == Edit::Postponed) {
                let messages = &mut self.postponed.entry(row.label.clause).or_default().messages;
                let all = messages.entry(way).or_insert(Part { bytes: 0, ..part });
                (all.comm, all.tag) = (all.comm, all.tag).min((part.comm, part.tag));
                all.bytes = all.bytes.saturating_add(part.bytes);
            }
            match (part.request, ended_by(&part)) {
                (_, Some(request)) if self.unmade.remove(&request).is_none() => {
                    self.awaited.insert(request, part);
                }
                (Some(request), None) => _ = self.unmade.insert(request, part),
                _ => {}
            }
        }
    }

    /// Adds postponed bytes to the first message of their way in a call that is made. Gives the requests that
    /// it now ends before their own waits.
    fn join(&mut self, row: &mut Row) -> Vec<(u64, Part)> {
        let mut ended_early = Vec::new();
        let mut own = self.postponed.remove(&row.label.clause).unwrap_or_default();
        if row.label.begins {
            (own.first_row, own.receives) = (Some(self.held.len()), BTreeMap::new());
        }
        for at in 0..row.parts.len() {
            let mut part = row.parts[at];
            // A receive that a postponed exchange posted for this one gives way to that which this one posts for the next.
            let ended = ended_by(&part).and_then(|it| Some((it, *self.unmade.get(&it)?)));
            if let Some((request, post)) = ended.filter(|it| it.1.kind == PartKind::Recv) {
                self.unmade.remove(&request);
                let is_alike =
                    |it: &Part| (it.peer, it.comm, it.tag) == (post.peer, post.comm, post.tag);
                let ahead = own.receives.values().copied().find(is_alike);
                part.request = ahead.and_then(|it| it.request).or(part.request);
                match part.request.zip(ahead) {
                    Some(own) => ended_early.push(own),
                    None => {
                        let all = way_of(&post).and_then(|way| own.messages.remove(&way));
                        let parts = vec![Part { bytes: all.unwrap_or(post).bytes, ..post }];
                        self.held.push(row.before(Op::Irecv, parts));
                    }
                }
            }
            let more = way_of(&part).and_then(|way| own.messages.remove(&way));
            part.bytes = part.bytes.saturating_add(more.map_or(0, |it| it.bytes));
            match part.request {
                Some(request) if part.kind == PartKind::Recv => {
                    _ = own.receives.insert(request, part)
                }
                Some(request) => _ = own.receives.remove(&request),
                None => {}
            }
            row.parts[at] = part;
        }
        own.first_row = own.first_row.filter(|_| !own.messages.is_empty());
        self.postponed.insert(row.label.clause, own);
        ended_early
    }

    fn send_all_unjoined(&mut self) {
        for clause in Vec::from_iter(self.postponed.keys().copied()) {
            self.send_unjoined(clause);
        }
    }

    /// Ends the exchange that is being made. The postponed messages that have joined no others set out before all its calls.
    fn send_unjoined(&mut self, clause: u8) {
        let Some(own) = self.postponed.get_mut(&clause) else { return };
        let Some(first) = own.first_row.take() else { return };
        let mut rows = Vec::new();
        for ((_, is_sent), part) in std::mem::take(&mut own.messages) {
            let (op, kind, request) = match is_sent {
                true => (Op::Bsend, PartKind::BufferedSend, None),
                false => (Op::Irecv, PartKind::Recv, Some(self.awaited_request())),
            };
            rows.push(self.held[first].before(op, vec![Part { kind, request, ..part }]));
        }
        let others = self.postponed.values_mut().filter_map(|it| it.first_row.as_mut());
        others.filter(|at| **at > first).for_each(|at| *at += rows.len());
        self.held.splice(first..first, rows);
    }

    fn request(&mut self) -> u64 {
        self.requests += 1;
        FIRST_REQUEST + self.requests
    }

    /// A new one, which the next added wait ends.
    fn awaited_request(&mut self) -> u64 {
        let request = self.request();
        self.awaited.insert(request, Part::complete(request));
        request
    }

    /// Makes a call one that does not block.
    fn start(&mut self, row: &mut Row) {
        let ends = row.parts.extract_if(.., |part| part.kind.ends_request());
        self.awaited.extend(ends.filter_map(|part| Some((part.request?, part))));
        let is_probe = |it: &mut Part| matches!(it.kind, PartKind::Probe | PartKind::MatchedProbe);
        self.unprobed.extend(row.parts.extract_if(.., is_probe).filter_map(|part| part.request));
        for part in row.parts.iter_mut().filter(|part| part.request.is_none()) {
            use PartKind::*;
            let blocks =
                matches!(part.kind, Send | SyncSend | Recv | Collective(_) | SparseAlltoall);
            part.request = blocks.then(|| self.awaited_request());
        }
        row.op = match row.op {
            Op::Send => Op::Isend,
            Op::Ssend => Op::Issend,
            Op::Recv => Op::Irecv,
            Op::Sendrecv => Op::Start,
            Op::Collective(kind) => Op::Icollective(kind),
            other => other,
        };
    }
}
