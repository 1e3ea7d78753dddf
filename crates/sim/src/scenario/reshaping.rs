//! The clauses that make [another graph](crate::reshape), read and checked before they meet a trace.

use ripplecast_tile::remap::Share;
use ripplecast_trace::words::near_names;
use ripplecast_trace::{Op, Topology};
use serde::Serialize;

use super::changes::PathChanges;
use super::reader::{Reader, missing};
use super::select::Selector;
use super::units::{percent, whole};
use super::{ScenarioError, refuse};

type Read<T> = Result<T, ScenarioError>;

/// Each rank keeps counts for each.
const MAX_CALL_EDITS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum CallChange {
    Overlap {
        /// In millionths.
        share: u32,
        /// If the user knows: whether the library moves large messages and collectives while its ranks compute.
        moves_meanwhile: Option<bool>,
    },
    Drop {
        keep: Option<u32>,
    },
    Merge {
        every: u32,
    },
}

impl CallChange {
    /// Whether it can change such a call.
    pub fn takes(self, op: Op) -> bool {
        let is_collective = matches!(op, Op::Collective(_) | Op::Icollective(_));
        match self {
            Self::Overlap { .. } => is_collective || op.is_point_to_point(),
            Self::Drop { .. } => is_collective,
            Self::Merge { .. } => op.is_point_to_point(),
        }
    }

    pub fn calls_in_words(self) -> &'static str {
        match self {
            Self::Overlap { .. } => "point-to-point call or collective",
            Self::Drop { .. } => "collective",
            Self::Merge { .. } => "point-to-point call",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct CallEdit {
    pub selector: Selector,
    /// Ascending.
    pub ops: Option<Vec<Op>>,
    /// Ascending: the hashes that tiles have of the communicators.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub comms: Option<Vec<u32>>,
    pub change: CallChange,
    /// The flag as it was given.
    #[serde(skip)]
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Order {
    Block,
    Cyclic,
    Best,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct Place {
    pub per_node: Option<u32>,
    pub order: Option<Order>,
    /// One for each rank, on a line of its own.
    pub hosts: Option<String>,
    /// Whether it goes by the trace's topology. A trace can get that later, and its earlier runs must stay as they are.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_topology: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct SwitchChange {
    pub name: String,
    /// In place of the trace's.
    pub topology: Option<String>,
    pub changes: PathChanges,
}

pub(crate) enum Reshape {
    Calls(CallEdit),
    Place(Place),
    Switch(SwitchChange),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Edits {
    pub calls: Vec<CallEdit>,
    pub place: Option<Place>,
    pub switches: Vec<SwitchChange>,
}

impl Edits {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn only_places(&self) -> bool {
        self.calls.is_empty() && self.switches.is_empty()
    }

    pub fn overlaps(&self) -> bool {
        self.calls.iter().any(|own| matches!(own.change, CallChange::Overlap { .. }))
    }

    pub fn divides_compute(&self) -> bool {
        let divides = |it| matches!(it, CallChange::Overlap { share: 1..Share::MILLION, .. });
        self.calls.iter().any(|own| divides(own.change))
    }

    pub(super) fn add(&mut self, reshape: Reshape, text: String) -> Read<()> {
        fn both<T: PartialEq>(one: Option<T>, other: Option<T>) -> Read<Option<T>> {
            match (one, other) {
                (Some(one), Some(other)) if one != other => {
                    refuse("two --place flags say different things; keep one")
                }
                (one, other) => Ok(one.or(other)),
            }
        }
        match reshape {
            Reshape::Calls(_) if self.calls.len() == MAX_CALL_EDITS => {
                return refuse(format!(
                    "the limit is {MAX_CALL_EDITS} flags of --overlap, --drop and --merge together"
                ));
            }
            Reshape::Calls(own) => self.calls.push(CallEdit { text, ..own }),
            Reshape::Switch(own) => {
                let is_same =
                    |it: &&mut SwitchChange| (&it.name, &it.topology) == (&own.name, &own.topology);
                match self.switches.iter_mut().find(is_same) {
                    Some(known) => known.changes.add(own.changes)?,
                    None => self.switches.push(own),
                }
            }
            Reshape::Place(own) => {
                let known = self.place.take().unwrap_or_default();
                let place = self.place.insert(Place {
                    per_node: both(known.per_node, own.per_node)?,
                    order: both(known.order, own.order)?,
                    hosts: both(known.hosts, own.hosts)?,
                    has_topology: known.has_topology || own.has_topology,
                });
                if place.hosts.is_some() && (place.per_node.is_some() || place.order.is_some()) {
                    return refuse(
                        "--place: a file places every rank; leave out per-node and order",
                    );
                }
            }
        }
        Ok(())
    }
}

fn of_calls(
    reader: &mut Reader<'_>,
    change: impl FnOnce(&mut Reader<'_>) -> Read<CallChange>,
) -> Read<Reshape> {
    let (selector, change) = (Selector::read(reader)?, change(reader)?);
    let ops = || Op::all().filter(|&op| change.takes(op));
    let op = |name: &str| match ops()
        .find(|op| op.word() == name.trim().to_lowercase().trim_start_matches("mpi_"))
    {
        Some(op) => Ok(op),
        None => refuse(format!(
            "{name:?} is no {}; the nearest are {}",
            change.calls_in_words(),
            near_names(name, ops().map(Op::word))
        )),
    };
    let mut ops = reader.maybe("call", |text| text.split(',').map(op).collect::<Read<Vec<_>>>())?;
    ops.iter_mut().for_each(|ops| ops.sort_unstable());
    let mut comms = match change {
        CallChange::Drop { keep: Some(_) } => {
            reader.maybe("comm", |text| text.split(',').map(whole).collect::<Read<Vec<_>>>())?
        }
        _ => None,
    };
    comms.iter_mut().for_each(|comms| comms.sort_unstable());
    Ok(Reshape::Calls(CallEdit { selector, ops, comms, change, text: String::new() }))
}

fn at_least_one(text: &str) -> Read<u32> {
    match whole(text)? {
        0 => refuse("the least count is 1"),
        count => Ok(count),
    }
}

pub(super) fn overlap(reader: &mut Reader<'_>) -> Read<Reshape> {
    of_calls(reader, |reader| {
        let share = reader.maybe("share", |text| percent(text, 0.0..=100.))?.unwrap_or(1.);
        let share = libm::round(share * f64::from(Share::MILLION)) as u32;
        let moves_meanwhile = reader.choice("progress", &[("async", true), ("in-calls", false)])?;
        Ok(CallChange::Overlap { share, moves_meanwhile })
    })
}

pub(super) fn drop(reader: &mut Reader<'_>) -> Read<Reshape> {
    of_calls(reader, |reader| Ok(CallChange::Drop { keep: reader.maybe("keep", at_least_one)? }))
}

pub(super) fn merge(reader: &mut Reader<'_>) -> Read<Reshape> {
    of_calls(reader, |it| Ok(CallChange::Merge { every: it.need("every", "4", at_least_one)? }))
}

fn no_file(reader: &mut Reader<'_>, setting: &str) -> Read<()> {
    let refused =
        |_| refuse::<()>(format!("a server cannot read file; send its text as {setting}"));
    reader.maybe("file", refused).map(|_| ())
}

pub(super) fn place(reader: &mut Reader<'_>) -> Read<Reshape> {
    let orders = [("block", Order::Block), ("cyclic", Order::Cyclic), ("best", Order::Best)];
    let place = Place {
        per_node: reader.maybe("per-node", at_least_one)?,
        order: reader.choice("order", &orders)?,
        hosts: reader.maybe("hosts", |text| Ok(text.to_owned()))?,
        has_topology: false,
    };
    let has_topology = reader.choice("switches", &[("known", true)])?.is_some();
    no_file(reader, "hosts")?;
    if place == Place::default() {
        return Err(missing("per-node", "16, or order=cyclic, or file=MAP"));
    }
    Ok(Reshape::Place(Place { has_topology, ..place }))
}

/// The switch that a `--network` names, and the topology that it brings along.
pub(super) fn switch(reader: &mut Reader<'_>) -> Read<Option<(String, Option<String>)>> {
    let name = reader.maybe("switch", |text| Ok(text.to_owned()))?;
    let checked = |text: &str| Topology::read(text).map(|_| text.to_owned()).or_else(refuse);
    let topology = reader.maybe("topology", checked)?;
    no_file(reader, "topology")?;
    match name {
        None if topology.is_some() => Err(missing("switch", "s0")),
        name => Ok(name.map(|name| (name, topology))),
    }
}
