//! A scenario's edits, applied to a trace.

use ripplecast_tile::{Action, Attendance, End, GraphPlan, Phase, RegionId, Tile};
use ripplecast_trace::{Op, RankId};
use serde::{Deserialize, Serialize};

use super::counts::Counting;
use super::drop::SharedSteps;
use super::entry::{Edge, Move, Node, Vertex, Vertices};
use super::handshake::Reply;
use super::prices::Prices;
use crate::exchange::{Cue, Reading};
use crate::scenario::reshaping::{CallChange, Edits};
use crate::scenario::select::Selection;
use crate::scenario::{ScenarioError, refuse};

/// One `--overlap`, `--drop` or `--merge`.
#[derive(Debug)]
pub(super) struct Calls {
    pub selection: Selection,
    ops: Option<Vec<Op>>,
    comms: Option<Vec<u32>>,
    pub change: CallChange,
    pub text: String,
    pub reading: Reading,
    /// For a drop whose collectives' members do not agree on their steps.
    pub shared_steps: Option<SharedSteps>,
}

impl Calls {
    #[inline]
    pub fn selects(&self, rank: RankId, action: &Action, phase: u32) -> bool {
        self.selects_in_any_step(rank, action)
            && self.selection.has_any_phase(Phase(phase), Phase(phase))
    }

    #[inline]
    pub fn selects_in_any_step(&self, rank: RankId, action: &Action) -> bool {
        self.change.takes(action.op)
            && self.selection.has_region(action.region)
            && self.ops.as_ref().is_none_or(|ops| ops.contains(&action.op))
            // The closing piece of a divided call has no communicator, and goes as its first did.
            && (self.comms.as_ref())
                .is_none_or(|comms| action.resumes || comms.binary_search(&action.comm).is_ok())
            && self.selection.has_rank(rank)
    }

    /// That of an entry of a recorded tile.
    #[inline]
    pub fn cue(&self, (action, tile): (&Action, &Tile), is_selected: bool) -> Cue {
        let is_inside = self.selection.names_region(action.region);
        Cue::of(action, tile.completed_by(action), [is_selected, is_inside], self.reading)
    }

    /// Whether what it does to a call depends on the calls before.
    pub fn counts(&self) -> bool {
        matches!(self.change, CallChange::Merge { .. } | CallChange::Drop { keep: Some(_) })
            || self.shared_steps.is_some()
    }

    pub fn merges(&self) -> bool {
        matches!(self.change, CallChange::Merge { .. })
    }

    fn meets(&self, other: &Self) -> bool {
        let ops = self.ops.as_ref().zip(other.ops.as_ref());
        self.selection.meets(&other.selection)
            && ops.is_none_or(|(own, others)| own.iter().any(|op| others.contains(op)))
    }
}

#[derive(Debug)]
pub(super) struct Editor {
    pub calls: Vec<Calls>,
    /// The end of the range whose edges it makes. Its lengths and costs serve all.
    pub end: Option<End>,
    pub prices: Prices,
    pub attendance: Attendance,
    /// As in the plan. It is empty if calls go, since the work up to the next call is then another.
    pub step_ends: Vec<Option<u32>>,
}

impl Editor {
    /// `placed` is the recorded plan with the ranks on their new nodes. With `only_sure_edges`, senders wait as at the low end.
    pub fn new(
        edits: &Edits,
        placed: &GraphPlan,
        (end, only_sure_edges): (Option<End>, bool),
        counting: &Counting,
    ) -> Result<Self, ScenarioError> {
        let mut calls = Vec::<Calls>::new();
        for edit in &edits.calls {
            let (ops, change, text) = (edit.ops.clone(), edit.change, edit.text.clone());
            let reading = if matches!(change, CallChange::Merge { .. }) {
                counting.reading
            } else {
                Reading::Timed
            };
            let shared_steps = counting
                .shared_steps
                .get(calls.len())
                .cloned()
                .filter(|_| matches!(change, CallChange::Drop { .. }));
            let own = Calls {
                selection: edit.selector.select(placed)?,
                ops,
                comms: edit.comms.clone(),
                change,
                text,
                reading,
                shared_steps,
            };
            if let Some(other) =
                calls.iter().find(|it| it.merges() && own.merges() && it.meets(&own))
            {
                let (one, other) = (&other.text, &own.text);
                return refuse(format!("{one} and {other} select the same calls; keep one"));
            }
            calls.push(own);
        }
        let keeps_calls = calls.iter().all(|it| matches!(it.change, CallChange::Overlap { .. }));
        Ok(Self {
            calls,
            attendance: placed.attendance,
            step_ends: if keeps_calls { placed.step_ends.clone() } else { Vec::new() },
            end,
            prices: Prices::new(placed, if only_sure_edges { Some(End::Low) } else { end }),
        })
    }

    /// Whether all entries keep their places and their lengths.
    pub fn only_relinks(&self) -> bool {
        self.calls.is_empty() && !self.prices.moves_residuals() && !self.prices.has_own_routes()
    }

    pub fn drops(&self) -> bool {
        self.calls.iter().any(|it| matches!(it.change, CallChange::Drop { .. }))
    }

    pub fn merges(&self) -> bool {
        self.calls.iter().any(Calls::merges)
    }
}

/// One track in one window, as an edit sees it.
pub(super) struct Place {
    pub rank: RankId,
    /// The phase from which the window's are counted.
    pub base: u32,
    /// The phase of the track's last entry, if the graph ends with this window.
    pub last_phase: Option<i32>,
}

impl Place {
    pub fn phase(&self, counted: i32) -> u32 {
        self.base.wrapping_add_signed(counted)
    }
}

/// What editing a shard's tracks finds out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Findings {
    /// A bit for each clause that selects a call.
    pub selected: u32,
    /// And for each that would, but for an earlier one.
    pub preceded: u32,
    /// Whether a merge postpones only one end of some message.
    pub is_out_of_step: bool,
    /// By [`End`]: whether it has other lengths or edges, and whether it has other edges.
    pub has_ends: [bool; 2],
    pub has_other_edges: [bool; 2],
    pub crosses_a_switch: bool,
    /// Why the changed program cannot run.
    pub deadlock: Option<Deadlock>,
}

impl Findings {
    /// Makes a choice of edges for one `end`, and notes where the range has another than its likeliest replay.
    pub fn choose(&mut self, end: Option<End>, choice: impl Fn(Option<End>) -> bool) -> bool {
        for other in End::ALL.into_iter().filter(|&it| choice(Some(it)) != choice(None)) {
            (self.has_ends[other as usize], self.has_other_edges[other as usize]) = (true, true);
        }
        choice(end)
    }

    pub fn merge(&mut self, other: Self) {
        self.selected |= other.selected;
        self.preceded |= other.preceded;
        self.is_out_of_step |= other.is_out_of_step;
        self.crosses_a_switch |= other.crosses_a_switch;
        self.has_ends = [0, 1].map(|at| self.has_ends[at] | other.has_ends[at]);
        self.has_other_edges =
            [0, 1].map(|at| self.has_other_edges[at] | other.has_other_edges[at]);
        self.deadlock = self.deadlock.take().or(other.deadlock);
    }
}

/// Phases are counted from the window's base.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Deadlock {
    /// A rank is in a collective that only some of its members would make.
    PartlyDropped { rank: RankId, op: Op, phase: i32 },
    /// Each of these ranks would wait for the next, and the last for the first.
    Cycle(Vec<(RankId, Op, RegionId, i32)>),
}

impl Deadlock {
    /// Who waits for whom.
    pub fn in_words(&self, plan: &GraphPlan, base: u32) -> String {
        const MOST_NAMED: usize = 4;
        let when = |phase: i32| match plan.step_of(Phase(base.wrapping_add_signed(phase))) {
            Some(step) => format!("in step {step}"),
            None => "outside the steps".to_owned(),
        };
        match self {
            &Self::PartlyDropped { rank, op, phase } => format!(
                "--drop takes a collective from only some of its members, as at rank {rank}'s {} {}",
                op.word(),
                when(phase)
            ),
            Self::Cycle(waits) => {
                let others = waits.iter().cycle().skip(1);
                let each = waits.iter().zip(others).take(MOST_NAMED).map(|(own, other)| {
                    let &(rank, op, region, phase) = own;
                    let within = match &*plan.regions[region.index()].path {
                        "" => String::new(),
                        path => format!(" in {path}"),
                    };
                    format!(
                        "rank {rank}'s {}{within} {} waits for rank {}",
                        op.word(),
                        when(phase),
                        other.0
                    )
                });
                Vec::from_iter(each).join(", and ")
                    + if waits.len() > MOST_NAMED { ", and so on" } else { "" }
            }
        }
    }

    /// What follows those words in a refusal.
    pub fn cure(&self) -> &'static str {
        match self {
            Self::PartlyDropped { .. } => "; select all of its members",
            Self::Cycle(waits) if waits.iter().any(|it| it.1 == Op::Send) => {
                ". A merged message is too large to be sent before its receive is posted; merge fewer, or add \
                 --overlap with share=0% for the same region to make its calls non-blocking"
            }
            Self::Cycle(_) => {
                ". --merge holds a message back until after its receiver needs it; select the sends and \
                 their receives alike, on ranks that make equally many exchanges"
            }
        }
    }
}

/// The window's vertices, and those that one shard adds while all are being edited.
pub(super) struct Nodes<'a> {
    pub known: &'a Vertices,
    pub shard: u32,
    pub added: Vec<Vertex>,
    pub replies: Vec<Reply>,
    /// The posts that get a [move](super::progress).
    pub moves: Vec<(u32, Move)>,
}

impl<'a> Nodes<'a> {
    pub fn new(known: &'a Vertices, shard: usize) -> Self {
        let (added, replies, moves) = Default::default();
        Self { known, shard: shard as u32, added, replies, moves }
    }

    pub fn add(&mut self, vertex: Vertex) -> Node {
        self.added.push(vertex);
        let id = self.known.0[self.shard as usize].len() + self.added.len() - 1;
        Node { shard: self.shard, id: id as u32 }
    }

    pub fn source(&self, edge: &Edge) -> &Vertex {
        self.known.get(edge.from)
    }
}
