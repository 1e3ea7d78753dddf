//! `--merge`: several exchanges in a row are one, made where the last was.
//!
//! The calls of the others are *postponed*. Their messages set out with the first call of the last exchange.
//! The receiver adds their bytes to its message from the same peer, or else waits for them as that exchange ends.

use std::collections::BTreeMap;

use ripplecast_tile::remap::Cost;
use ripplecast_tile::{Action, Edit, End, Link, LinkKind, RegionId, Tile};
use ripplecast_trace::{Op, RankId};
use rustc_hash::FxHashMap;

use super::counts::{Counter, Progress};
use super::editor::{Calls, Findings, Nodes, Place};
use super::entry::{Actions, Edge, Entry, Node, Origin, Post, Vertex};
use super::handshake::{Grown, may_outgrow, shake, stand_in};
use super::polls::FailedPoll;
use super::prices::Priced;
use super::requests::{Requests, start_of};
use crate::exchange::Standing;
use crate::scenario::reshaping::CallChange;

/// What a rank has postponed under one clause.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Postponed {
    /// The node at which the messages that it owes will set out.
    pub sets_out: Option<u32>,
    /// One edge for each way and side of the eager limit, with the bytes of all its messages.
    pub edges: BTreeMap<(Way, bool), Edge>,
    /// That of the exchange that is being made.
    region: RegionId,
    /// That exchange's start, and the node at which what it owed has set out.
    pub began: Option<u32>,
    pub set_out: Option<u32>,
    /// The region of the wait that ends it, if that has been put off until its receives complete.
    pub owes_wait: Option<RegionId>,
    turns: BTreeMap<RankId, Turns>,
    poll: FailedPoll,
}

/// A peer, a kind of edge that moves data, and whether the rank sends.
type Way = (RankId, u8, bool);

fn way_of(edge: &Edge) -> Option<Way> {
    use LinkKind::*;
    let kind = [Message, Rendezvous, Synchronous, Pull].iter().position(|&it| it == edge.link.kind);
    Some((edge.peer, kind? as u8, edge.is_sent))
}

/// The messages from one peer. Some come in the same turn in each exchange of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Turns {
    /// By turn.
    bytes: Vec<u64>,
    /// How many the current exchange has had.
    taken: usize,
}

/// About what a map holds. Its nodes have room for eleven, and are two thirds full.
fn map_bytes<K, V>(map: &BTreeMap<K, V>) -> usize {
    if map.is_empty() { 0 } else { (map.len() * 3 / 2).max(11) * size_of::<(K, V)>() }
}

impl Postponed {
    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        let turns: usize = self.turns.values().map(|it| size_of_val(&it.bytes[..])).sum();
        size_of::<Self>() + map_bytes(&self.edges) + map_bytes(&self.turns) + turns
    }

    /// Counts an edge of the current exchange, and gives the bytes of all messages so far in its turn.
    fn take_turn(&mut self, &Edge { peer, link, .. }: &Edge) -> u64 {
        if link.kind != LinkKind::Message {
            return link.bytes;
        }
        let Turns { bytes, taken } = self.turns.entry(peer).or_default();
        *taken += 1;
        bytes.resize(bytes.len().max(*taken), 0);
        bytes[*taken - 1] = bytes[*taken - 1].saturating_add(link.bytes);
        bytes[*taken - 1]
    }
}

/// Marks the calls of one clause's exchanges, and follows each that is made with an empty wait.
/// `has_last` says whether the rank's last exchange begins here.
pub(super) fn mark(
    (calls, clause, place): (&Calls, usize, &Place),
    (counter, own, has_last): (&mut Counter, &mut Postponed, bool),
    (entries, actions, tile): (&mut Vec<Entry>, &mut Actions, &Tile),
    (vertices, findings): (&mut Vec<Vertex>, &mut Findings),
) {
    let CallChange::Merge { every } = calls.change else { return };
    let take = |progress: &mut Progress, entry: &Entry, action: &Action| {
        if entry.edit == Edit::Added {
            return Standing::NoCall;
        }
        let is_selected =
            action.op != Op::Compute && calls.selects(place.rank, action, place.phase(entry.phase));
        progress.take(calls.cue((action, tile), is_selected), entry.phase)
    };
    let mut ahead = counter.progress;
    let begins = entries.iter().filter(|it| take(&mut ahead, it, &actions[it]) == Standing::Begins);
    let mut left = if has_last { begins.count() } else { usize::MAX };
    let mut waits = Vec::new();
    for (at, entry) in entries.iter_mut().enumerate() {
        let (action, is_making) =
            (&actions[entry], counter.progress.exchange.lasts() && counter.postponed == 0);
        let standing = take(&mut counter.progress, entry, action);
        let exchange = counter.progress.exchange;
        if is_making && (standing == Standing::Begins || !exchange.lasts()) {
            waits.push((at, std::mem::take(&mut own.region), entry.phase));
        }
        if standing == Standing::Begins {
            (left, entry.begins) = (left - 1, true);
            counter.postponed = if left == 0 { 0 } else { (counter.postponed + 1) % every };
            entry.posts.set(Post::Postponed, own.sets_out.take_if(|_| counter.postponed == 0));
        }
        own.poll.take((entry, action), exchange.is_pending() && counter.postponed > 0, findings);
        if standing.is_selected() && entry.edit != Edit::Dropped {
            findings.selected |= 1 << clause;
            findings.has_ends = [true; 2];
            entry.clause = clause as u8;
            entry.edit = if counter.postponed == 0 { Edit::Merged } else { Edit::Postponed };
            let post = entry.posts.get(Post::Own).map(|id| id as usize);
            if entry.edit == Edit::Merged {
                own.region = action.region;
                post.inspect(|&post| vertices[post].mark.may_outgrow = may_outgrow(action));
            } else if let Some(post) = post {
                let region = vertices[post].region;
                let sets_out = *own.sets_out.get_or_insert_with(|| {
                    vertices.push(Vertex::new(Origin::Post, place.rank, region));
                    vertices.len() as u32 - 1
                });
                vertices[post].mark.sets_out = Some(sets_out);
            }
        }
    }
    waits.extend(place.last_phase.map(|phase| (entries.len(), own.region, phase)));
    let wait = |(at, region, phase)| {
        (at, Entry { clause: clause as u8, ..actions.added(Op::Wait, region, phase) })
    };
    insert(entries, waits.into_iter().map(wait).collect());
}

/// Puts each of some entries before the one at its index. They are ascending.
fn insert(entries: &mut Vec<Entry>, more: Vec<(usize, Entry)>) {
    if !more.is_empty() {
        let room = Vec::with_capacity(entries.len() + more.len());
        let (mut old, mut copied) = (std::mem::replace(entries, room).into_iter(), 0);
        for (at, entry) in more {
            entries.extend(old.by_ref().take(at - std::mem::replace(&mut copied, at)));
            entries.push(entry);
        }
        entries.extend(old);
    }
}

/// Moves the edges of postponed calls to the exchanges that are made. `all` is by clause, and `tile` is the recorded one.
pub(super) fn edit(
    (place, priced): (&Place, &mut Priced),
    (all, requests): (&mut [Postponed], &mut Requests),
    (entries, actions, tile): (&mut Vec<Entry>, &mut Actions, &Tile),
    (nodes, findings): (&mut Nodes, &mut Findings),
) {
    let (mut kept, mut waits, last_phase) = (0, Vec::new(), entries.last().map(|it| it.phase));
    entries.retain_mut(|entry| {
        if !entry.edges.is_empty() {
            let is_postponed = entry.edit == Edit::Postponed;
            entry.edges.list().retain_mut(|edge| {
                let sets_out = nodes.source(edge).mark.sets_out;
                findings.is_out_of_step |=
                    edge.link.kind == LinkKind::Message && sets_out.is_some() != is_postponed;
                let Some(id) = sets_out else { return true };
                edge.from = Node { id, ..edge.from };
                // A call that is not made moves nothing along.
                way_of(edge).is_some() || edge.link.kind == LinkKind::Probe
            });
        }
        let own = &mut all[usize::from(entry.clause)];
        if entry.begins {
            let wait = own.owed_wait((entry.phase, actions), (place, priced), (nodes, findings));
            waits.extend(wait.map(|wait| (kept, wait)));
            own.turns.values_mut().for_each(|turns| turns.taken = 0);
        }
        let action = &actions[entry];
        requests.begin((entry, action), place.rank, nodes);
        let (posts, stand_ins) = requests.end(
            (entry, action),
            tile.completed_by(action),
            (nodes.shard, priced.prices.end(), findings),
        );
        match entry.edit {
            Edit::Postponed => {
                own.postpone((entry, action.op), priced);
                // A wait that ends a file request too is still made for that.
                entry.edit = if action.op.is_file_call() { Edit::None } else { entry.edit };
            }
            Edit::Merged => {
                if entry.begins {
                    own.began = Some(start_of((entry, action), place.rank, nodes));
                    own.set_out = entry.posts.get(Post::Postponed);
                }
                own.join((entry, posts), (place, priced), (nodes, findings));
            }
            Edit::Added if requests.has_receive_of(entry.clause) => {
                own.owes_wait.get_or_insert(action.region);
                return false;
            }
            Edit::Added => {
                entry.edges = own.close((place, priced), (nodes, findings)).into();
                if entry.edges.is_empty() {
                    return false;
                }
            }
            _ => {}
        }
        if !stand_ins.is_empty() {
            entry.edges.list().extend(stand_ins);
        }
        kept += 1;
        true
    });
    for (own, phase) in all.iter_mut().filter_map(|own| Some(own).zip(place.last_phase)) {
        let wait = own.owed_wait((phase, actions), (place, priced), (nodes, findings));
        waits.extend(wait.map(|wait| (kept, wait)));
    }
    insert(entries, waits);
    last_phase.inspect(|&phase| requests.settle(phase));
}

impl Postponed {
    /// Takes the edges of a call that is not made.
    fn postpone(&mut self, (entry, op): (&mut Entry, Op), priced: &Priced) {
        let mut edges = entry.edges.take();
        let is_of_message =
            |it: &mut Edge| !it.link.is_collective() && it.link.kind != LinkKind::File;
        for edge in edges.extract_if(.., is_of_message) {
            let Some(way) = way_of(&edge) else { continue };
            self.take_turn(&edge);
            let key = (way, priced.prices.is_large(&edge.link));
            let bytes = bytes_with(edge.link.bytes, self.edges.remove(&key));
            let link = Link { bytes, queued_bytes: 0, ..edge.link };
            self.edges.insert(key, Edge { link, cost: Cost::ZERO, ..edge });
        }
        entry.edges = edges.into();
        // The calls' own time may be for their bytes, which must still be copied. A file's time stays.
        if !op.is_file_call() {
            entry.residual = entry.residual.only_at(End::High);
        }
    }

    /// Adds postponed bytes to the messages of a call that is made. `posts` are those of their receives.
    fn join(
        &mut self,
        (entry, posts): (&mut Entry, Vec<Option<u32>>),
        (place, priced): (&Place, &mut Priced),
        (nodes, findings): (&mut Nodes, &mut Findings),
    ) {
        let (mut edges, mut pulls, mut posts) = (Vec::new(), Vec::new(), posts.into_iter());
        let recorded = entry.edges.take();
        // By way: the bytes of the sends, until the first has taken them, and the place of the latest receive.
        let (mut sent, mut received) =
            (FxHashMap::<Way, u64>::default(), FxHashMap::<Way, usize>::default());
        for (way, edge) in
            recorded.iter().filter_map(|it| Some((way_of(it).filter(|way| way.2)?, it)))
        {
            let bytes = sent.entry(way).or_default();
            *bytes = bytes.saturating_add(edge.link.bytes);
        }
        for mut edge in recorded {
            let apart_bytes = self.take_turn(&edge);
            let mut bytes = edge.link.bytes;
            if let Some(way) = way_of(&edge) {
                bytes = match edge.is_sent {
                    // The bytes move from the peer's first receive on, which may be long before its last.
                    true => sent.remove(&way).unwrap_or(bytes),
                    false => {
                        let earlier = received.insert(way, edges.len());
                        bytes_with(bytes, earlier.and_then(|at| Option::take(&mut edges[at])))
                    }
                };
                // A sender has edges for its large messages alone, so their bytes join a large one at both ends.
                let sides = &[false, true][..1 + usize::from(priced.prices.is_large(&edge.link))];
                bytes =
                    bytes_with(bytes, sides.iter().filter_map(|&it| self.edges.remove(&(way, it))));
            }
            edge.cost.add(priced.growth_ns(&edge.link, bytes));
            let recorded_bytes = std::mem::replace(&mut edge.link.bytes, bytes);
            if edge.link.kind == LinkKind::Message {
                let posted = posts.next().flatten();
                let grown = Grown { edge: &edge, recorded_bytes, apart_bytes, posted };
                pulls.extend(shake(grown, (place, priced), (nodes, findings)));
            }
            edges.push(Some(edge));
        }
        entry.edges = Vec::from_iter(edges.into_iter().flatten().chain(pulls)).into();
    }

    /// Ends a group, and gives the edges of its last wait. They are for messages that joined no others, which do not block.
    fn close(
        &mut self,
        (place, priced): (&Place, &mut Priced),
        (nodes, findings): (&mut Nodes, &mut Findings),
    ) -> Vec<Edge> {
        let (mut edges, posted) =
            (Vec::from_iter(std::mem::take(&mut self.edges).into_values()), self.began.take());
        for at in 0..edges.len() {
            edges[at].cost.more_ns = priced.cost_ns(&edges[at].link);
            let (edge, apart_bytes) = (&edges[at], edges[at].link.bytes);
            let grown = Grown { edge, recorded_bytes: 0, apart_bytes, posted };
            let pull = shake(grown, (place, priced), (nodes, findings));
            edges.extend(pull);
        }
        edges.extend(self.set_out.take().map(|id| stand_in(Node { shard: nodes.shard, id })));
        (self.turns, self.owes_wait) = Default::default();
        edges
    }

    /// That wait, if it has been put off and has any edges.
    fn owed_wait(
        &mut self,
        (phase, actions): (i32, &mut Actions),
        pricing: (&Place, &mut Priced),
        found: (&mut Nodes, &mut Findings),
    ) -> Option<Entry> {
        let (region, edges) = (self.owes_wait?, self.close(pricing, found));
        (!edges.is_empty())
            .then(|| Entry { edges: edges.into(), ..actions.added(Op::Wait, region, phase) })
    }
}

fn bytes_with(bytes: u64, others: impl IntoIterator<Item = Edge>) -> u64 {
    others.into_iter().fold(bytes, |sum, it| sum.saturating_add(it.link.bytes))
}
