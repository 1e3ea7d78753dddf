//! Gives a merged message that outgrows the eager limit the edges of a handshake.
//!
//! The recorded graph has an eager message only as an edge into its receiver. So the receiver makes a [`Reply`],
//! which names the send's post. The call that completes that send has a *stand-in* edge from the same post, which
//! takes the reply's edges. While the message has yet to be received, the stand-in holds that call over into the next window.

use ripplecast_tile::remap::Cost;
use ripplecast_tile::{Action, Link, LinkKind};
use ripplecast_trace::{Op, RankId};

use super::editor::{Findings, Nodes, Place};
use super::entry::{ByNode, Edge, Entry, Node, Origin, Post, Vertex};
use super::prices::Priced;

/// An edge for the call that completes a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Reply {
    /// The send's post, in the sender's shard.
    pub send: Node,
    pub edge: Edge,
}

/// The posts of the merged exchange that a rank is in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Open {
    /// Its first call, the first that posts a request to receive, and the blocking receive that it is in.
    began: Option<u32>,
    posted: Option<u32>,
    receiving: Option<u32>,
    /// The blocking send that it is in.
    sending: Option<u32>,
    /// Its requests to send, of which the first so many have been waited for.
    requests: Vec<u32>,
    waited: usize,
}

/// Whether a call's messages may need a handshake that they were recorded without.
pub(super) fn may_outgrow(action: &Action) -> bool {
    action.sends > 0 && matches!(action.op, Op::Send | Op::Sendrecv | Op::Isend | Op::Start)
}

fn stand_in(from: Node) -> Edge {
    let (link, peer) = (Link::new(LinkKind::Rendezvous, false, 0), RankId::NONE);
    Edge { from, link, cost: Cost::ZERO, peer, is_sent: true, is_stand_in: true, sums_large: false }
}

impl Open {
    pub fn ids(&mut self) -> impl Iterator<Item = &mut u32> {
        let single = [&mut self.began, &mut self.posted, &mut self.receiving, &mut self.sending];
        single.into_iter().flatten().chain(&mut self.requests)
    }

    /// The sends whose stand-ins are yet to come.
    pub fn sends(&self) -> impl Iterator<Item = u32> {
        self.requests.iter().copied().chain(self.sending)
    }

    /// Takes the start of one of the exchange's calls.
    pub fn begin(
        &mut self,
        (entry, action): (&mut Entry, &Action),
        rank: RankId,
        nodes: &mut Nodes,
    ) {
        if action.resumes {
            return;
        }
        let mut post = || {
            entry.posts.get(Post::Receive).unwrap_or_else(|| {
                let id = nodes.add(Vertex::new(Origin::Post, rank, action.region)).id;
                entry.posts.set(Post::Receive, Some(id));
                id
            })
        };
        self.began.get_or_insert_with(&mut post);
        match action.op {
            Op::Irecv | Op::Start => _ = self.posted.get_or_insert_with(post),
            Op::Recv | Op::Sendrecv => self.receiving = Some(post()),
            _ => {}
        }
        let send = entry.posts.get(Post::Own).filter(|_| may_outgrow(action));
        if matches!(action.op, Op::Send | Op::Sendrecv) {
            self.sending = send;
        } else {
            self.requests.extend(send);
        }
        if let Some(postponed) = entry.posts.get(Post::Postponed) {
            self.requests.insert(0, postponed);
            self.waited += 1;
        }
    }

    /// Where the receive that one of its calls completes was posted. Among several requests the trace's
    /// graph does not tell, so it is the first.
    pub fn receive(&self) -> Option<u32> {
        self.receiving.or(self.posted)
    }

    /// The same for messages from peers that only the postponed exchanges have.
    pub fn began(&self) -> Option<u32> {
        self.began
    }

    /// Takes the end of one of its calls.
    pub fn end(&mut self, (entry, action): (&mut Entry, &Action), shard: u32) {
        if !action.has_residual() {
            return;
        }
        self.receiving = None;
        if let Some(id) = self.sending.take() {
            entry.edges.list().push(stand_in(Node { shard, id }));
        }
        if matches!(action.op, Op::Wait | Op::Test) {
            self.waited = self.requests.len();
        }
    }

    /// The stand-ins for the wait that ends the exchange.
    pub fn close(&mut self, shard: u32) -> impl Iterator<Item = Edge> {
        let Self { requests, waited, .. } = std::mem::take(self);
        requests.into_iter().take(waited).map(move |id| stand_in(Node { shard, id }))
    }
}

/// Takes a message that has grown from so many bytes, and whose receive was `posted` there.
/// Gives the receiver's edge from that post, if it now needs a handshake.
pub(super) fn shake(
    (message, old_bytes, posted): (&Edge, u64, Option<u32>),
    (place, priced): (&Place, &mut Priced),
    (nodes, findings): (&mut Nodes, &mut Findings),
) -> Option<Edge> {
    let is_outgrown = message.link.kind == LinkKind::Message
        && priced.prices.outgrows(&message.link, old_bytes, findings);
    let posted = Node { shard: nodes.shard, id: posted.filter(|_| is_outgrown)? };
    let mut edge = |kind, from| {
        let link = Link { kind, ..message.link };
        Edge { from, link, cost: Cost { more_ns: priced.cost_ns(&link), ..Cost::ZERO }, ..*message }
    };
    let own = edge(LinkKind::Pull, posted);
    let mut of_sender = [edge(LinkKind::Rendezvous, posted), edge(LinkKind::Pull, message.from)];
    priced.cross((place.rank, 0), &mut of_sender, nodes, findings);
    nodes.replies.extend(of_sender.map(|edge| Reply { send: message.from, edge }));
    Some(own)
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
