//! An event table, in the form that `ripplecast import` reads.

use std::fmt::Write as _;
use std::ops::Range;
use std::path::Path;

use ripplecast_formats::{Clocks, ImportOptions, import};
use ripplecast_trace::MemoryTrace;

use crate::program::Message;

#[derive(Clone, Debug, Default)]
pub struct Table {
    pub(crate) ranks: Vec<RankRows>,
    /// Whether its nodes' clocks were set apart.
    pub has_wrong_clocks: bool,
    /// Whether the job was killed.
    pub is_partial: bool,
    /// It makes each node's number the name of a host.
    pub(crate) host_prefix: &'static str,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RankRows {
    pub node: u32,
    pub rows: Vec<Row>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Row {
    pub step: Option<u32>,
    pub op: &'static str,
    pub region: &'static str,
    pub start_ns: i64,
    pub end_ns: i64,
    /// The row's own message. A collective with no root has [`NO_PEER`].
    pub message: Option<Message>,
    pub items: Vec<Item>,
}

pub(crate) const NO_PEER: u32 = u32::MAX;

/// An item of the `request` cell. With no kind it is a bare request number.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Item {
    pub kind: &'static str,
    pub message: Option<Message>,
    pub request: Option<u32>,
}

impl Item {
    pub fn request(number: u32) -> Self {
        Self { request: Some(number), ..Self::default() }
    }

    fn text(&self) -> String {
        let mut text = self.kind.to_owned();
        if let Some(Message { peer, tag, comm, bytes }) = self.message {
            if peer != NO_PEER {
                let _ = write!(text, ":peer={peer}");
            }
            let _ = write!(text, ":tag={tag}:comm={comm}:bytes={bytes}");
        }
        match self.request {
            Some(number) if self.kind.is_empty() => number.to_string(),
            Some(number) => format!("{text}:request={number}"),
            None => text,
        }
    }
}

impl Table {
    pub fn events(&self) -> usize {
        self.ranks.iter().map(|rank| rank.rows.len()).sum()
    }

    pub fn csv(&self) -> String {
        let mut text =
            "rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request\n".to_owned();
        let cell = |number: Option<u32>| number.map(|n| n.to_string()).unwrap_or_default();
        for (rank, RankRows { node, rows }) in self.ranks.iter().enumerate() {
            for Row { step, op, region, start_ns, end_ns, message, items } in rows {
                let message = message.map_or(",,,".into(), |Message { peer, tag, comm, bytes }| {
                    format!("{},{tag},{comm},{bytes}", cell((peer != NO_PEER).then_some(peer)))
                });
                let items = items.iter().map(Item::text).collect::<Vec<_>>().join(" ");
                let step = cell(*step);
                let _ = writeln!(
                    text,
                    "{rank},{}{node},{step},{op},{region},{start_ns},{end_ns},{message},{items}",
                    self.host_prefix
                );
            }
        }
        text
    }

    /// With the ranks of an unrelated job after its own, on nodes and communicators of their own.
    #[must_use]
    pub fn beside(&self, other: &Self) -> Self {
        const FIRST_COMM: usize = 1 << 16;
        let nodes = self.ranks.iter().map(|rank| rank.node + 1).max().unwrap_or(0);
        let mut both = Self { ranks: [&self.ranks[..], &other.ranks].concat(), ..self.clone() };
        for rank in &mut both.ranks[self.ranks.len()..] {
            rank.node += nodes;
            for Row { message, items, .. } in &mut rank.rows {
                let of_items = items.iter_mut().filter_map(|item| item.message.as_mut());
                for message in of_items.chain(message) {
                    message.comm += FIRST_COMM;
                    if (message.peer as usize) < other.ranks.len() {
                        message.peer += self.ranks.len() as u32;
                    }
                }
            }
        }
        both
    }

    pub fn times(&self, rank: u32, row: u64) -> Range<i64> {
        let row = &self.ranks[rank as usize].rows[row as usize];
        row.start_ns..row.end_ns
    }

    pub fn save(&self, path: &Path) -> std::io::Result<()> {
        std::fs::write(path, self.csv())
    }

    /// The trace that importing it gives.
    pub fn import(&self) -> anyhow::Result<MemoryTrace> {
        self.import_with(None)
    }

    /// Takes what the user would say of its clocks.
    pub fn import_with(&self, clocks: Option<Clocks>) -> anyhow::Result<MemoryTrace> {
        let file = tempfile::Builder::new().suffix(".csv").tempfile()?;
        self.save(file.path())?;
        let trace = MemoryTrace::default();
        import(
            file.path(),
            &ImportOptions { clocks, partial: self.is_partial, ..ImportOptions::default() },
            &trace,
            &|_| (),
        )?;
        Ok(trace)
    }
}
