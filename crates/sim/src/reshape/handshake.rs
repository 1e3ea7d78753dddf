//! Gives a merged message that outgrows the eager limit the edges of a handshake.
//!
//! The recorded graph has an eager message only as an edge into its receiver. So the receiver makes a [`Reply`],
//! which names the send's post. The call that completes that send has a *stand-in* edge from the same post, which
//! takes the reply's edges. While the message has yet to be received, the stand-in holds that call over into the next window.

use ripplecast_tile::remap::Cost;
use ripplecast_tile::{Action, End, Link, LinkKind};
use ripplecast_trace::{Op, RankId};

use super::editor::{Findings, Nodes, Place};
use super::entry::{ByNode, Edge, Entry, Node};
use super::prices::Priced;

/// An edge for the call that completes a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Reply {
    /// The send's post, in the sender's shard.
    pub send: Node,
    pub edge: Edge,
}

/// Whether a call's messages may need a handshake that they were recorded without.
pub(super) fn may_outgrow(action: &Action) -> bool {
    action.sends > 0 && matches!(action.op, Op::Send | Op::Sendrecv | Op::Isend | Op::Start)
}

pub(super) fn stand_in(from: Node) -> Edge {
    let (link, peer) = (Link::new(LinkKind::Rendezvous, false, 0), RankId::NONE);
    Edge { from, link, cost: Cost::ZERO, peer, is_sent: true, is_stand_in: true }
}

/// A received message that has grown.
pub(super) struct Grown<'a> {
    /// It has the bytes of all that its peer sent in the group, if it is the message that carries those.
    pub edge: &'a Edge,
    pub recorded_bytes: u64,
    /// Those of the messages in its place in each exchange, which it has if a peer's messages stay apart.
    pub apart_bytes: u64,
    /// Where its receive was posted, unless that was before the exchange.
    pub posted: Option<u32>,
}

/// Replies to a message that now needs a handshake, and gives the receiver's edge from its own post.
///
/// Of several messages from one peer, a program may grow any. So the sender surely waits only for one that outgrows the limit
/// apart from the others.
pub(super) fn shake(
    Grown { edge: message, recorded_bytes, apart_bytes, posted }: Grown,
    (place, priced): (&Place, &mut Priced),
    (nodes, findings): (&mut Nodes, &mut Findings),
) -> Option<Edge> {
    (message.link.kind == LinkKind::Message).then_some(())?;
    let (prices, bytes) = (priced.prices, message.link.bytes);
    let outgrows =
        |bytes, end| prices.outgrows(message.link.off_node, [recorded_bytes, bytes], end);
    let waits = |end| outgrows(apart_bytes, end) || end != Some(End::Low) && outgrows(bytes, end);
    findings.choose(prices.end(), waits).then_some(())?;
    let moves_bytes = findings.choose(prices.end(), |end| waits(end) && outgrows(bytes, end));
    let posted = posted.map(|id| Node { shard: nodes.shard, id });
    let mut edge = |kind, from| {
        let link = Link { kind, ..message.link };
        Edge { from, link, cost: Cost { more_ns: priced.cost_ns(&link), ..Cost::ZERO }, ..*message }
    };
    let own = posted.filter(|_| moves_bytes).map(|post| edge(LinkKind::Pull, post));
    let mut of_sender = Vec::from_iter(posted.map(|post| edge(LinkKind::Rendezvous, post)));
    of_sender.extend(moves_bytes.then(|| edge(LinkKind::Pull, message.from)));
    priced.cross((place.rank, 0), &mut of_sender, nodes, findings);
    nodes.replies.extend(of_sender.into_iter().map(|edge| Reply { send: message.from, edge }));
    own
}

/// Gives the stand-ins among a track's entries their `replies`, which are ascending. Takes out those that will get no more,
/// and all unless it `holds`. Says whether any message is still open.
pub(super) fn resolve(
    entries: &mut [Entry],
    replies: &[Reply],
    (is_open, holds): (&ByNode<bool>, bool),
) -> bool {
    let mut is_left = false;
    for entry in entries.iter_mut().filter(|it| it.edges.iter().any(|edge| edge.is_stand_in)) {
        let edges = entry.edges.list();
        for own in Vec::from_iter(edges.extract_if(.., |it| it.is_stand_in)) {
            let later = &replies[replies.partition_point(|it| it.send < own.from)..];
            edges.extend(later.iter().take_while(|it| it.send == own.from).map(|it| it.edge));
            let is_open = is_open[own.from];
            edges.extend((is_open && holds).then_some(own));
            is_left |= is_open;
        }
    }
    is_left
}
